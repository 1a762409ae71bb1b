# Review: what becomes of a job

A model that had not written them read [the state's rules](../decisions/what-becomes-of-a-job.md) and [the workers' endings](../decisions/how-workers-end-attempts.md), and tried other forms of the same faults.

## What broke

Each has a test in `crates/state/src/tests` that failed first.

| fault | seen | change |
| --- | --- | --- |
| a worker dies at every job, and returns under a new name | on real processes, with 2 attempts, 33 of 80 sound jobs failed, in 81 s. Now none does, in 47 s | the loss of an unproven newcomer, while a sounder worker exists, neither counts nor makes a suspect. Patience doubles with losses too |
| it returns before its lease has run out | it was not taken for a newcomer, and got the job back at once | "newer" is measured from the end of the lost worker's stream |
| two workers are slow to fail | they swapped jobs before either had failed three, and 2 of 8 failed | a last attempt also doubts a worker whose latest job failed, for 10 minutes |
| 48 of 50 workers are broken | only the newest 32 were compared, so 58 of 60 jobs failed | a pool's workers are ordered by how they have done, and the one that a job waits for is always tried |
| an open job of format 4 has an upper-case UUID or a lower-case ULID | every transaction that completed it aborted as stale, since its id is not folded | it is found by its token, as a retry is |
| a shard loses data, and the cluster is then restored | a random run of the state's property test left a doubt that could not be committed. The shard listed again a part that the backup had as applied, which passed for a second transaction | a number that the backup's own transaction has is no repeat |

Making a last attempt wait for a proven worker was rejected: workers that are added to drain a backlog of retries would then get none of it. Excusing the loss costs a poison job some more starts, while the only sound worker is busy.
The simulator's referee counted every lone loss. It now allows one to be free, but only on a session that is newer than the job's first and has reported no result. That is looser than the state's rule, so two exact tests pin the rest.

## What held

- Eleven reproductions of the first faults, on real processes. Four poison jobs among 100 fail alone, on 1, 2 and 4 workers.
- 480 concurrent retries of 30 jobs, half of them named, while the leader was paused again and again: each job's `--completes` took effect once, under the first key, and no attempt's number was repeated.
- Failed jobs of format 4 with timed keys, past their retention, after a rebuild of a replica and after a backup and restore. One that had been retried as `KEY.retry` is not run again.
- Wrong guess: Python now sorts a payload's numeric keys as text, so a repeat from before the upgrade might be `key_reused`. It is a duplicate.
- The tests of results, of a long Python call and of an escaped process were replaced by ones that are as strict about the new rules.

## What is left

- Long jobs whose workers are killed twice stay suspects, and on 15 slots or fewer each then runs alone.
- `max_attempts` of 1 no longer rules out a second start. The changelog says so.
- A `Finish` that named a shard which had yet to join failed its job for good, and in Rust the worker did not see a completion from a spawned task. Both were [fixed later](../decisions/how-workers-end-attempts.md#a-finish-that-can-never-work).
- Jobs that format 4 had retried stay listed until they are dismissed or retried, and one whose retry was named can be retried again.
