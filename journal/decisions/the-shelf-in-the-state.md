# Which jobs go on the shelf, and how they come back

## The problem

Every waiting job was a row in memory. By default refusals began at 424,585 jobs, which is 28 s of the peak without workers. The target is 100 million in 2 GiB, drained at 200,000 a second,
with the order exact, and with no disk read in applying an entry.

## The design

Past 128 MiB of jobs, a *sweep* cuts all but the front of each long lane into pages of up to 128 neighbours. The state keeps a row of about 250 bytes for each page, which stands in its lane at the rank of its first job.
No job is taken from behind a page. The leader reads the pages that are near a front, and puts them in the log. The code is `crates/state/src/jobs/shelf.rs` and `crates/state/src/queues/lanes.rs`.

| question | chosen | instead of, and why not |
| --- | --- | --- |
| what stays in memory | a row for each page | A small row for each job is 6 to 8 GB at 100 million (arithmetic) |
| how much a sweep takes | all but a front of 8 MiB at most | Taking only the excess shelved each job 2.27 times in a prototype, against 0.99 |
| when it runs | before an entry's commands | After them, a job could be gone from memory before its own submission was answered |
| timers | a lane for each queue and clock, and a tree of their first timers | In one lane, one queue's late page would hold up every timer |
| a queue's four classes of ready jobs | pages for each | Behind thousands of retries that wait for a sound worker, the fresh jobs' page would never be wanted |
| cancelling | the command carries the row, which is recalled to memory and cancelled there | A summary in the command would be a second way to make a record, and to free a concurrency key |
| a page whose jobs are all cancelled | it is read back like any other | Only its bytes tell which keys' lines wait behind it |
| failed and lost jobs | as they were: records that keep key and payload, listed until resolved | They take no memory already. A lane would be a second copy |
| a restore | it refiles the pages' rows, and notes the next page's number. A job is judged when it is read | Reading 100 million jobs would take minutes |
| listing | in the order saved, from a shared copy of the rows, on another thread | A cursor into a lane misses or repeats a job that changes lanes, and a linked list cannot seek |
| a full shelf | queues that have pages are refused, and are still swept | If the sweep stopped, timers that came back could fill memory without bound |

## Figures

`cargo run --release -p gavel-state --example backlog -- SHAPE 10000` measures the state alone, with 16-byte payloads, 20 queues, an entry each millisecond, and five entries to read a page.
These are single runs, all side by side on an otherwise quiet 32-core machine. Times are the processor's. Peak memory includes taking and restoring a snapshot.

| 10 million jobs | µs a job, in | out | times shelved | snapshot, MB | peak, MiB |
| --- | --: | --: | --: | --: | --: |
| one queue | 0.65 | 1.35 | 0.98 | 44 | 326 |
| 20 queues | 1.27 | 2.00 | 0.99 | 31 | 264 |
| random priorities | 2.09 | 2.52 | 0.99 | 33 | 345 |
| random delays, due at 200,000 a second | 2.08 | 2.83 | 0.99 | 32 | 342 |
| all due at one instant | 1.21 | 3.38 | 1.95 | 32 | 281 |
| 1,000 concurrency keys | 2.84 | 5.36 | 1.02 | 41 | 400 |
| five jobs to a key | 2.18 | 3.76 | 0.98 | 116 | 822 |
| 10,000 queues | 1.82 | unfinished at 200 s | | 58 | |
| 1,000 keys, each across all 20 queues | 3.09 | unfinished at 200 s | | 45 | |
| **100 million,** 20 queues | 1.20 | unfinished at 240 s | 1.00 when full | 69, restored in 0.92 s | 390 when full |

With random delays, no job started more than one entry late. The longest entry took 10 to 29 ms in each run, and the cause was not found.

Two shapes miss 200,000 a second by far. With 5 million jobs on a busy machine, each took 22 µs a job to drain:

- With 10,000 queues on one worker, half the time is placement, which orders all of a pool's queues at each entry.
- A key whose jobs are spread over 20 queues needs a page from each. For 1,000 such keys those do not fit in memory together, and each job was shelved 3.67 times.

## What went wrong

- **Planning the reads was 60% of draining.** A lane's front is walked to see how far ahead its pages are. That was done after each quarter of the front, and again when the last page came: about eight visits to each row, each a cache miss.
  Planning after each half, and not again, took the busy machine's 6.7 µs a job to 2.6.
- **A job ahead of a page could wait 100 ms beside a free slot.** A queue was checked only when its lane had been nearly empty, but any number of jobs may be behind a page. The test against a plain list found it.
- **A shelved job from a backup was dated by the cluster's time when its page was read.** One of 2,500 seeds read a page while that time was two days slow, and the job waited two days. Such jobs now go by the time that the reopening checked, carried forward by the log's.
- **A late page gave the queue's slots away.** See [order and limits](order-and-limits.md#slow-queues).

## Not built at first

[It has been since.](pacing-the-shelf.md#three-more-changes) Ten million jobs that fall due at once cross the log faster than workers take them, and most are shelved again. A page that is wholly due could move to the ready lane unread.
But pages of random delays overlap completely in the order of arrival, so the queue would stand still until all had been merged.
