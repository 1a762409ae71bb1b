# A lean applying thread

## The problem

One thread applies every operation on each replica. It took 2.1 µs an operation with no participants, 3 to 4 with many, and 5.7 with many queues, where the state alone took 1.2. The aim was 1.5.
The plan was to move the building, encoding and sending of deliveries, answers and records to other threads.

**That aim was missed, and this change cannot reach it.** The state is three quarters of the thread, and more under the awkward loads.

Every figure here is from a 32-core machine that was busy with builds and tests, at a load average of 40 to 150. Shares and counts can be compared. Absolute times are high, and differ by a fifth between runs.

## Where the time goes

`perf record` on the five applying threads, in % of their time:

| load | µs an operation | the state | effects and answers | reading participants' work |
| --- | --: | --: | --: | --: |
| `A@200000` | 2.9 | 76 | 10 | 11 |
| `queues --scale 0.7` | 5.4 | 86 | 5 | 4 |
| `deep-due`, filling | 8 | 90 | 4 | under 1 |

The first wrong guess was in the plan. Handlers already encoded and sent everything, and the archive's thread already encoded the records. Waking and being woken took 2 to 4%.
What is left is reading: a shard's ring, a transaction's row, the call that watches a key. Another thread cannot do that without a lock on the state, or a copy of it.

What grew with the number of queues was inside the state, above all a search by name through each worker's failures. So was the cost of a filling backlog, mostly cache misses on jobs that were being shelved. Those were mended there.

## A rig that a busy machine can run

Clusters could not be compared: starved of cores, they fell behind at 60,000 a second, and an overload makes large batches by itself. Switching variants every 0.6 s within one run did not help.

So one applier was fed row A's mix on a thread of its own, with 450 operations in each entry, 600 shards and 2,000 workers. Another thread wrote the entries, freed the output, and answered each message with a report.
Timing the phases against the state's own time took the machine's speed out. The rig is in bbe0b14c.

| its share of the participants and calls | µs an operation |
| --- | --: |
| none | 1.7 |
| a quarter | 2.4 to 3.0 |
| all | 3.9 |

So a replica that serves nobody is slower than the state's own benchmark, even with nobody to wake and nothing to send. The profile blames the first touch of entries that another core wrote, and prefetches of rows that wait for one another.
How much of the rest is the busy machine was not separated. Pinning the thread to a core did not help a cluster (4.5 µs against 4.2; 3.7 against 3.1).

The participants' part is in proportion to their number, so [spreading them](spreading-participants.md) takes more off the busiest applier than anything below.

## What was tried

With a quarter of the participants, in % of the state's time. Each is two runs.

| | effects and answers | reading work | shards' messages an operation | kept |
| --- | --: | --: | --: | --- |
| before | 17.2, 17.5 | 19.3, 19.1 | 0.74 | |
| prefetching the rows and payloads of 16 shards at once | 16.9, 17.2 | 20.9, 20.6 | 0.74 | no |
| answering watchers in passes, so that their misses overlap | 17.1, 17.6 | 19.4, 19.4 | 0.74 | no |
| flat lists of work, and a byte for what each shard holds | 16.5, 16.6 | 15.7, 16.1 | 0.74 | yes |
| that, with prepares gathered for 4 ms | 15.4, 16.2 | 15.0, 15.4 | 0.52 | yes |
| that, with 8 ms | 15.9, 16.1 | 14.9, 15.2 | 0.31 | yes |

The last three rows also had a filter of watchers with one byte for each count, and no bits. It was meant to stay cached, and did not: by the profile it took 2.9% of the thread against 1.7, so it was taken out.

**Flat lists** (`crates/core/src/work_batch.rs`) save about 3% of the thread. The applier appends to four lists for each link, and the handler makes the messages. That is moved work and not saved work: the handler now allocates and copies.
A lone caller's message costs two more small allocations. An idle cluster has no new timer.

**Gathering** (`crates/core/src/applier/gathering.rs`) does nothing for the applier. That was the second wrong guess: the state's cost is for each vote, and not for each report, and its time did not change.
It is kept for everybody else, since each message and its report also pass through a handler, a gateway and an SDK. [An earlier trial](trimming-the-hot-path.md) of gathering for 6 ms took a sixth off the shards' processor time, but had a worse median near saturation.
**No gain in a cluster was shown this time,** for the reason above. Compare it with an empty `PREPARE_PERIODS` on a quiet machine.

It differs from that trial in three ways:

- Periods follow the log's time, so all replicas send after the same entry. With a timer on each, a transaction would wait for the later of two.
- Dispatches never wait. A worker gets a job every 30 ms, so none would share a message.
- It begins at 150,000 prepares a second in the whole cluster, and not where each shard has several in every entry anyway.

With entries 2 ms apart, a period of 4 ms adds 1 ms to a transaction on average, and one of 8 ms, above 350,000 prepares a second, adds 3. Those are computed. Below the threshold nothing changes.

## What is left

With a quarter of the participants, everything outside the state is still a quarter of the thread, and no line has 2%. A message walks its shard's ring four times, which one method of the state could do once.
Beyond that, the thread gets faster only if the state does, or if it is applied in parallel.
