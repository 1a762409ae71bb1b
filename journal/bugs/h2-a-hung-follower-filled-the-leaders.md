# H2: one follower's hung disk filled the disk of each leader in turn

## How it showed

Five replicas had disks of the size that the operators' guide asks for, divided by 64. One follower's syncs hung. The leader's log reached 83 MiB for a `log-mib` of 32, and it stopped
with "No space left". So did the next leader. Neither could start again, so there was no majority even with that follower switched off.

## Cause

A follower that was in touch could stretch the log to four times its budget, 8 GiB, where the guide allows 5. And the log was trimmed only after a snapshot, which a full disk cannot take.

## Fix

- A follower can stretch the log to twice its budget, 4 GiB.
- Old log is only a convenience, so it never takes more room than it leaves free. That makes way for large snapshots and for keys, whatever the disk's size.
- A start applies both rules before it writes anything. So a replica on a full disk frees half of its log, or all that its snapshot covers if that is less. It keeps the segments that it has just replayed, because
  the witness's mark is in one of them.

A disk that is full of keys, or of somebody else's files, still needs a person.

## Test

`crates/storage/tests/storage/fuzz/full_disk.rs` has a test for each of the three, the last with the disk running out at 200 different bytes.
By hand, three replicas whose real file systems were filled to the last byte came back twice, with logs of 33, then 11, then 3 MiB, and lost nothing. The third time there was no log left to give.

## Cost

A follower that is between 4 and 8 GiB behind now copies a snapshot. So does one that is less far behind, if the leader's disk has less room left than the log takes.

## Attack

Read for a trim that takes a segment which a restart or the witness needs. There is none. The original reproduction holds.
