# One sync for each write

## The problem

Since [L3](../bugs/l3-damage-taken-for-a-torn-end.md), a write was acknowledged only after a second sync had made its persist record durable. A transaction waited for four of the replicas' syncs where two would do.

That entry also shows why no single sync can settle every case. Damage to an acknowledged write can leave the very bytes that a power cut during its sync would have. The most that one sync can do is to make those bytes rare, and to know them when it sees them.

## The rule

The persist record gains an *intent*: how many bytes, beyond those that are synced, are being synced now. A write puts down its frames, then the record, and syncs once. After a crash:

| the record | the frames | the log is | because |
| --- | --- | --- | --- |
| any | end before the synced bytes | damaged | as before |
| has an intent | reach its end | whole; a bad frame after that is a tear | a later write would have replaced the intent before it was acknowledged |
| has an intent | end before its end | *in doubt* | either the record overtook the frames, or an acknowledged write has been damaged |
| garbled | are followed by anything but zeros | damaged | as before |

A log in doubt is treated as a hasty one was. Its witness can still vouch for it. Without one it is unvouched, `--trust-disk` is not followed, and `trust-disk` wants `--accept-data-loss`.

## Why it is safe

The claim is that a disk which lacks an acknowledged write never counts, except in ways that allow for an old copy.

1. When a write is acknowledged, the durable record covers it, by its synced bytes or by its intent. Every later record does too, since the synced bytes only grow.
2. So if any of that write is unreadable, the frames end before what the record covers, and the log is damaged or in doubt. To escape, the record would have to go back to an earlier value, checksum included. That is an old copy of the disk, as it was before.
3. A disk counts by its witness, an admission, a roll call or an operator's word. The witness is told before the acknowledgement, so a log that reaches its mark lacks nothing. An admission and a roll call allow for any old copy, and a log without its last write is one. The operator's plain word is refused.
4. Doubt outlives restarts. Recovery leaves the intent in place until the next segment, whose record says *acknowledged*, is durable. That passes from segment to segment until the disk says that it is confirmed.
5. The only voter has nobody to call the roll of, and `--trust-disk` promises to need no operator. Both keep the second sync and write no intent, so a power cut never leaves them in doubt. The choice is now made before each sync, which also closes the gap that L3's review found for a replica that has just become the only voter.

## What it costs

A power cut can now leave a sound disk in doubt. That matters only if some replica never returns, there is no lasting witness, and `--trust-disk` was not given. A killed process cannot cause it, since the frames are written first.
With [direct writes](writing-the-log.md) the device has accepted the frames before it is given the record, so it also takes a volatile cache that stores them in the other order. No real power was cut to see how often that is.

Damage to the very last write, with the witness gone, used to make a disk stale. Now it counts once every replica has answered, as an old copy does.

## Options

| | |
| --- | --- |
| always be hasty | one line, but `trust-disk` would want `--accept-data-loss` after every power cut, and so the flag would mean nothing |
| an intent beside the frames | no second place to write, but a shortened file or a zeroed end takes both |
| write each batch twice | settles the doubt too, and doubles the bytes on the disk that is the limit |
| two slots for the intent, with the last checksum | the record lies within one sector, as it always did, and the chain of checksums already names the frames |
| let a trusted disk in doubt count, with the lost entry as its election floor | would spare the flag whenever another survivor has the entry. It is a fourth way to count, for a rare case, and was not built |
| **an intent in the persist record** | chosen. It takes the upper half of a length that was always zero, so format 4's records read unchanged |

Haste for slow disks is gone: they sync once like any other, and can now be trusted after a power cut.
