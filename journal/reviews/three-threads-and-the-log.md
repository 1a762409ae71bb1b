# Review: the three threads, and the log

A model that wrote neither read [the split](../decisions/three-threads.md), [the one sync](../decisions/one-sync.md), [the direct writes](../decisions/writing-the-log.md) and [the sending](../decisions/sending-the-log.md), and then tried them.
All runs were of lightly optimised builds on four cores of a busy machine, so their times say nothing about speed.

## What broke: a hung thread left its replica seeming to serve

A closing reaches the handlers through consensus and then the applier. If either hung, the handlers went on answering pings with "serving". One thread used to fall silent as a whole, and gateways gave it up after a second.
A standalone gateway still left, because the replica fell behind. The embedded one has nothing to compare with, so its callers waited for good. Without a majority, they got no error within the 2 s.
The random seeds stall threads too, and had not found this.

The board now says when each thread last ran, and after 250 ms the handlers withhold their status. Reporting "unavailable" was rejected, without being built: that comes with an answer to every call, and only the applier knows which are in doubt.

| one thread of a real leader, stopped with `ptrace` | a call to its own gateway, before | after |
| --- | --- | --- |
| `consensus` | no answer in 4 s | `outcome_unknown` in 1.27 s, and then `no_quorum` at once |
| `apply` | no answer in 4 s | the same, in 1.30 s |

`crates/sim/tests/scenarios/hung_threads.rs` has four stories, of which two failed before.

## What held

By reading: closings against proposals on their way, parcels across an epoch or a snapshot's installation, the view's age against `not_found` and `key_expired`, revocations, a link's end, and the bounds on the queues.
In the simulator: a leader whose applier hangs is replaced, a healthy worker keeps its lease, and a dead one loses it. A panic on any thread aborts the process.

| in the lab, with no promise broken | operations a second | keys checked |
| --- | --- | --- |
| TLS, `--log-mib 8`: kills and power cuts of the leader and of all five, a pause, two flipped bits | 3,000 | 163,914 |
| a lone voter, `--log-mib 8`: five power cuts | 3,000 | 79,838 |
| TLS, gateways, tmpfs, `--log-mib 8`: five kills of the leader, and five snapshots fetched | 12,000 offered, 7,400 carried | 319,676 |
| TLS: five flipped bits in the log | 3,000 | 118,716 |

Only one of those seven flips was noticed, and that replica was rebuilt. The lab picks any file of the log, and a start does not read those that a snapshot covers. So the storage tests are the evidence about damage, and the lab is not.

`slow-link` at a twentieth of its size broke no promise, and missed two expectations: the slow follower's `slowest_error` was 3,030 ms, and the slow leader's `p99_ratio` 6.17. 0.1.0 missed the first too, with 3,451. Both runs were short of processor, so they do not show whether wider windows cost anything on a thin link.

## The changed tests

| change | verdict |
| --- | --- |
| haste's tests became those of intents | as strict. Doubt must now also outlast further writes |
| `slow_disk_is_trusted_after_a_power_cut` | as strict. It now damages the write that it wants doubted |
| `a_lagging_follower_stretches_the_budget_but_only_so_far` | as strict. Its slack is still one segment, which is now a whole block |
| the simulator's blocks no longer split the persist record | weaker. A storage test now tears the record at every byte |
| its flips could land among a reused segment's old frames | weaker. They now stay within the segment's own |
| the tests of tears and damage wrote single bytes, into new files | a gap. Two now tear and damage real 4 KiB direct writes over old frames. Both fail if the intent is left empty |
| a half-sent message was tested only in plaintext, with more behind it | a gap. Only the new test fails if the rest is left inside the TLS session |

## What remains

- A torn rewrite of the last block harms nothing if each sector is wholly old or wholly new. A garbled sector is noticed, as any damage is.
- A persist record that is torn *within* its sector makes a reused segment count as damaged, where a new file would be whole. That costs a rebuild, and no answer.
- The simulator runs each part's step at one instant, and starts a handler without waiting for the applier. It always writes intents, so only the storage and server tests and the lab cover a lone voter's second sync.
- Not tried: a file system that refuses direct writes, and a machine with huge pages turned off.
