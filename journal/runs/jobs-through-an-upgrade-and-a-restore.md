# Jobs through a rolling upgrade and a restore

These belong to [a review of twenty fixes](../reviews/fixes-to-the-state-machine.md).

## The load

Three replicas, a gateway, two shards, three workers with streams and 28 threads of HTTP workers served four queues, whose limits changed three times a second. Jobs had timeouts, concurrency keys and few attempts, and were failed, abandoned, cancelled or completed by transactions. Every few seconds a process was killed or paused.

One run began on 0.2.0, upgraded each replica in turn, and raised the cluster version. Another began at version 6. In both, with 10,517 jobs in all:

- no process exited by itself, and every job became final;
- all replicas gave the same answer for each finished job, also while the versions were mixed;
- no job had two accepted completions, and no at-most-once job was taken twice over HTTP.

## The restores

A backup had 5,000 jobs of 3 KB with 300 concurrency keys, two fifths of them delayed. While the restored cluster was closed, jobs were cancelled, and replicas were restarted and wiped. In two runs of three they were also upgraded from 0.2.0, and the version was raised. After the reopening, a bulk retry raced single dismissals.

The replicas agreed, every lost job was listed once, and exactly those that were not dismissed ran again. Each key's retries kept their order, except where 0.2.0's own command had restored the backup. That is the bug that 039d33fd fixes in the command.

The closed cluster refused these runs' new jobs, so only `new_job_overtakes_a_held_job` tried those.

## Leads

- While claims are early, a take through a distant gateway may keep losing the next start to nearer ones, and so outlast its `wait_ms`.
- `less_slots_elsewhere` counts another pool's free slots once for each limited queue, and although a suspect may be keeping them empty.
- One worker's takes can use up the limit on attempts, and so keep all others from jobs despite their assured takes.
- With more than eight lists of queues, the slow search among limited queues may cause elections. A run with 48 passed the sandbox's limit on memory.
- `POST /v1/jobs/KEY/fail` now takes an array of numbers as its `error`: `[104, 105]` was stored as `hi`.
