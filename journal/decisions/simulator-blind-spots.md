# The simulator's blind spots

**The problem.** Checks from outside found wrong answers and wedged clusters that 200,000 seeds had passed. Each lay where the simulator did not look.

| bug | why it was missed |
| --- | --- |
| a cancellation answered with success while its job ran | The referee took it for a read: any state that did not go back was a good answer. |
| a healthy worker lost its job while leases differed | Every replica had the same settings, and any expiry was taken as just. |
| a key was forgotten early under a slow clock | Retention was waived in every seed with a clock fault, and counted from the key's time, not its finish. |
| an inventory, or restarted deadlines, stopped every replica | Applying was free, there were no bursts, and nothing was ever restored. |
| errors and vote details were not counted as backlog | They were a few bytes long, and nothing compared the gauge with the state. |

[docs/internals/simulator.md](../../docs/internals/simulator.md) lists the new checks.

## Each check, on the core before its fixes

The core was that of d3a4659. One check was on at a time, since the first panic hides the rest. That core has no step budget, so the work bound was 16 accesses for
each item and 128 more. What a seed does has changed since.

| check | seeds that failed | the first, and what it said |
| --- | --- | --- |
| a cancellation's answer is final | 203 of 600 | 2: "a cancellation that succeeds must end its job", answered `Running` |
| no attempt after a cancellation | 204 of the same 600 | 1: "must not start after its cancellation at Index(202)" |
| leases | 26 of 600 | 4: "was told 4s and was silent for 1.010983723s" |
| retention | 69 of 600 | 3: "must be remembered for 4s, and ... was for 873.626614ms" |
| work | 68 of 600 | 13: "203 row accesses for 4 items" |
| work, only in entries that put back over 30 deadlines | 18 of 1,000 | 48: "985 row accesses for 0 items" |
| work, in restoring seeds | 74 of 600 | 3000000001. In 3000000006: "32541 row accesses for 253 items" |
| memory | 76 of 600 | 5: "counts 5506 of 26410 bytes" |

The bound finds the two wedges. We did not see a wedge itself: a burst is 200 rows, and stalling a leader would take about 800 at the highest price.

We also planted bugs by hand, and all were caught. In 200 restoring seeds: reusing epochs, sessions or tokens; not doubting open transactions; rerunning jobs unasked, or
at-most-once ones; accepting old keys; aborting without proof; dropping a listed part. In 300 ordinary ones: a horizon that gains a quarter. On the fixed core, in 600
seeds each: lifting the budget from each of the six kinds of work at an entry's end; not counting errors, or vote details; enforcing the leader's lease; answering a cancellation with a later
job's record; dropping the window of recent finishes; not resuming verdicts after a snapshot. The thinnest margin is assignment without a budget, which 1 seed in 600 catches.

## What it found

**A restore could cut delays and retention short.** It added the backup's age to the log's time, and took that age from the wall clock of the backup's last leader. If that clock was
two days slow, jobs started up to two days early. That broke 20 of 10,000 restoring seeds, and one of 2,500 later ones forgot a key early for the same reason.

Nothing in a backup bounds its clock's error, so the age cannot be corrected. It is now used only to decide which jobs may have run, where too much is safe. The price is that a
delayed job which survives a restore starts late by the backup's age, as it does after any time with every replica down.

**Not mended:** a backup whose last leader's clock was *ahead* is refused by `gavel cluster restore` until that time has come. The simulator takes another backup.

## Choices

- **The meter counts row accesses in the table,** not the state's own steps, or work that forgot to charge itself would be free again. It is one thread-local addition. It misses work
  on indexes alone, such as comparing pools with queues.
- **Work is bounded by the items in an entry, not its bytes.** One long error would otherwise pay for hundreds of rows.
- **A worker is healthy if its heartbeats reach the leader.** Asking for a spell with no fault at all would almost never apply, with faults several times a second and leases of seconds.
- **Retention is checked as the horizon passes each key,** as well as in answers, so it does not depend on a client asking at the right moment.
- **At a restore, the referee's knowledge of each key goes back to the backup.** What shards still do for the lost cluster is told by its epoch, and judged from their diaries at the end.

## The simulator's own mistakes

| seed | what happened | now |
| --- | --- | --- |
| 1000610761 | Keys were compared before every replica had applied all that had finished. | A run ends only when every replica has applied and stored them. |
| 3000003303 | Two entries at one index. A restored replica was rolled back to a formatted, empty disk, which a real restore never leaves. | Its oldest copy is unformatted. |
| 1000003571 | A burst's job had the default backoff, which doubled past the 60 s allowed for finishing. | Bursts use the short backoff that other jobs do. |
| 3000008160 | With a budget of one step, 200 transactions in doubt needed about 1,000 entries, at 10 ms each, and missed the 5 s for open transactions. | Those 5 s grow by one commit's time for each entry that used up a budget of one step, up to five entries for each item of a burst. With no such entry the limit is as before, and the 5 s for new work never grow. |

The first counts of expired leases (97) and big inventories fell short of the 100 that `seeds.rs` demands, so workers now also fall silent for longer than a lease, and restores have more bursts.

## The long run

Ten minutes on 12 threads of a busy machine, on the fixed core and this simulator. No seed failed.

| from seed | seeds | slowest return to service |
| --- | --- | --- |
| 2,000,000 | 15,035 | 3.2 s |
| 1,002,000,000 | 11,157 | 3.4 s |
| 2,002,000,000 | 3,456 | 4.4 s |
| 3,002,000,000 | 14,536 | 4.0 s |

The first 2,000 seeds now take 167 s of processor time in a release build, against 131 s before. The 600 restoring seeds add 45 s.

## A packet for a machine with no power

It used to vanish. In seed 1000000697 a shard's ping did, and the shard waited on that dead stream, since a search leaves out its own address and no other served. TCP would have sent the ping again, and had a reset 0.2 s later.
The simulator now does that, doubling the wait as TCP does. So after a long power cut the reset can still be as late as the cut was long, up to the 30 s for which a participant keeps a silent stream.
