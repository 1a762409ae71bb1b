# The state's layout

## The problem

Every replica applies every operation on one thread, so applying bounds the cluster's rate. It spent most of its time waiting for memory in B-trees and hash sets, and allocating.
A prototype with flat rows, but without sessions, admission, placement or snapshots, took 0.2 to 0.4 µs an operation, so the aim was 0.7. **It was missed: the result is 1.1 µs, down from 3.4.**

## Measurements

`cargo run --release -p gavel-state --example apply -- 3`, on a quiet 32-core virtual machine. Each cell has three runs, in nanoseconds of processor time for each submission.
A mixed submission has about 2.2 parts and 0.4 jobs, against 1.3 and 0.3. Each row includes those above it.

| | commit | tallowbrook | mixed |
| --- | --- | --- | --- |
| before | 3d36593b | 3,372, 3,440, 3,180 | 5,758, 6,082, 5,626 |
| entries read in place, flat containers, rows prefetched | ba1f41d9 | 1,201, 1,225, 1,263 | 2,125, 2,001, 1,958 |
| shards, workers and ranks prefetched too | a94ad4ba | 1,280, 1,297, 1,339 | 2,233, 2,307, 2,355 |
| recent keys as digests (and the design for details that was then undone) | 2eb19650 | 1,098, 1,283, 1,140 | 2,006, 2,118, 1,989 |
| that, with all prefetching removed | | 1,659, 1,592, 1,525 | 2,525, 2,829, 2,769 |
| that commit, with other work between any two entries | | 1,225, 1,251, 1,743 | 2,076, 2,088, 2,226 |

The runs were of these commits' state before a rebase. One run of 25 s of the mixed log, in which the delays end, took 2,285. Commit c8f27ca0 removed some instructions, and has no quiet figure: on a busy machine its gain was within the noise.

## What was chosen

- **Rows keep slices of their entries,** and get copies after a second or 32 MiB of log. The prototype's rows were one cache line, with offsets into a table of entries. These are six and four lines, and hold their own keys and votes.
  That lets a row go into a snapshot as it is, a decision let go of its entry, and one set of rules serve 1 part or 64.
- **Commands are applied strictly in order.** The prototype applied in passes, which reorders them. A read-only scan that prefetches keeps every rule as it was, and so allowed an exact comparison with the old code.
- **Containers are flat in the usual case, with a tree behind them:** a ring with stragglers for deliveries, ascending runs for whatever waits, and a tournament tree for workers. Lists of workers by load would be cheaper, but would change which worker gets a job.
- **Records are still built by the applying thread.** A record is smaller than a row, and takes over the row's votes and keys. Passing rows on would copy more, and read cold entries later. This was reasoned, and not measured.
- **Recent keys** are 40 bits and an entry, kept for 2 s of log time. Only keys that finished after a look-up are searched, so a false match costs one more look-up. The old set also hid any look-up that overstated how far it had seen, and this one does not.
- **`steps_per_entry` and `MOST_ENTRY_STEPS` stay at 4,096.** At a million a second no due work is left over (`crates/state/tests/load.rs`), and a full entry only starts another. Raising them would lengthen the worst entry.

## What failed

- **Prefetching the shards' and workers' tables cost 6 to 15%.** On a busy machine their misses were the profile's peaks. On a quiet one the added instructions outweighed them. Commit c8f27ca0 took out the dearest part, a second look-up of each shard's name.
  The rest stays for replicas that share their caches, and its gain there is unproved.
- **Setting less than 4 KiB aside for each vote's detail** (2eb19650, undone by c539225e). The room followed each shard's recent details, and over 250,000 open transactions fitted.
  But when a longer detail met a full backlog, the transaction had to abort, and the simulator found a record without the votes that were cast. The only other ways out are to cut the detail, or to pass `--backlog-mib`, and each breaks a promise.
  So about 43,000 undecided transactions fit, as before: 64 ms at a million operations a second, and 140 ms at 450,000. Beyond that new ones are refused, unless `--backlog-mib` is raised.
- **The guess that only memory mattered.** Callgrind counts 7,460 instructions for each operation. Decoding has about a ninth of them, and no other function a fortieth. Fewer and larger shard reports would save most.

## The oracle

Commits ba1f41d9 and a94ad4ba hold the earlier crate, as `crates/state-oracle`, and a6a89dea deletes it. The state's test harness gave both the same entries, through snapshots, restores and format 4,
and compared verdicts, effects, records, steps, deliveries, dispatches and what operators see. With the first commit's state, so did the simulator's seeds 0 to 1999 (`GAVEL_STATE_ORACLE=1`). They found no difference.
