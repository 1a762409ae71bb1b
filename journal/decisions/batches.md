# Batches, and what the SDKs cost

**The problem.** No SDK could make many calls at once. In Rust each took a task, a timer, a channel and a copy of its request, and the lab's clients spent 22 to 45 µs on an operation.
One Python process reached 3,000 enqueues a second, and a script paid for a process and a connection for each job.

## The shape

| option | why not, or why |
| --- | --- |
| a batch as one request | the stream already frames many requests. It would need its own rules for doubt, lineage and partial refusal |
| Rust: a call that returns when all have ended | an open-loop caller needs each result as it comes, and would still pay for a timer for every few calls |
| **Rust: a set that can be pushed to at any time, with one mailbox and one timer** | chosen. A lone call is a batch of one, so the rules exist once |
| Go and Python: an iterator | one that nobody reads sends nothing, silently, and in Go one that is read twice sends everything twice |
| **Go and Python: return a list, fail loudly if any call has, and offer a callback** | chosen. The batch's error is neither "refused" nor "unknown", since some calls took effect |

A batch leaves at most 4,096 calls, or 4 MiB, unanswered, since a gateway sheds a standing queue and the retry budget would then let the rest through slowly. Other sizes were not tried.
Calls that wait for a worker or have backed off leave the window, or one dead shard would stop a whole batch. Go keeps a goroutine for each call, which is cheap enough there, but one goroutine makes every first try, so that jobs are saved in order.

## Figures

A quiet machine of 32 cores, three replicas, 100-byte payloads, and three alternated runs of `sdk/benchmarks/interfaces.py`. The servers' hot path had not been rewritten yet.

| | before | after |
| --- | --- | --- |
| Python, a lone enqueue: p50, ms | 1.75, 1.76, 2.03 | 1.70, 1.94, 1.98 |
| its processor time, ms | 0.86, 0.83, 0.94 | 0.72, 0.88, 0.79 |
| Go, a lone enqueue: p50, ms | | 1.26, 1.60, 1.30 |
| Python, enqueues a second in a batch of 50,000 | | 26,700, 21,200, 28,400 |
| Go | | 105,500, 77,400, 104,600 |
| `gavel job batch` | | 205,700, 166,100, 183,400 |

**A lone Python call gained nothing that shows.** It is 0.35 to 0.68 ms behind Go, against an aim of 0.5. We had guessed that our tasks and futures were the cost. What remains is seven turns of the event loop and the hand-offs among three threads, most of them gRPC's.

**Python's batches missed their 30,000,** because each request was built, measured and copied as a message of its own. They are now parsed straight into the frame, and only fields that differ from their defaults are set.
On four cores of a busy machine, that took a call from 49 µs of processor to 20, and the rate from 17,900 to 44,200, 44,800 and 46,300. It has not been run on the quiet machine. Two later runs on those four cores, by `PAYLOAD_BYTES`:

| payload | Python, lone: p50, ms | Python, a second in a batch | `gavel job batch`, a second |
| --- | --- | --- | --- |
| 100 bytes | 3.6, 4.0 | 32,500, 35,400 | 78,400, 41,100 |
| 10 kB | 3.3, 3.1 | 8,800, 9,800 | 7,500, 9,200 |
| 1 MB | 13.5, 16.6 | 141, 106 | 85, 85 |

## The Rust SDK under `tallowbrook-tenfold`

A sixth of the topology at a sixth of the rate, so that each connection, shard and worker has its true load. The figures are µs an operation for the lab's whole processes, on the quiet machine.

| | clients | shards | workers |
| --- | --- | --- | --- |
| batches; requests encoded into the frame; mailboxes in place of channels | 7.9, 9.0, 8.9 | 7.8, 9.2, 9.0 | 3.9, 4.7, 4.7 |
| and a waiting call keeps only its encoding | 8.0, 8.5, 7.5 | 8.4, 9.1, 7.9 | 4.3, 4.7, 4.0 |

The first row cannot be timed apart from the lab's own changes. The second change is within the noise, as the unchanged shards and workers show. It stays because a waiting call holds one allocation and not five.

**The aim of 10 µs for the whole SDK is missed.** The sum is about 20, and by symbol the lab's own code is only 6% to 16% of each process. That profile is from a busy machine, and flat:

| share of samples | kernel | allocating and copying | Tokio | protobuf | gRPC | the SDK and the rest | the lab |
| --- | --: | --: | --: | --: | --: | --: | --: |
| clients | 28% | 16% | 8% | 10% | 7% | 23% | 8% |
| shards | 16% | 24% | 5% | 15% | 4% | 19% | 16% |
| workers | 26% | 11% | 22% | 6% | 8% | 21% | 6% |

The ledger and the worker's task for each job are unchanged. These were weighed, and not built:

| option | why not yet |
| --- | --- |
| let a backend say that it keeps nothing, and skip the ledger's records | only a benchmark would use it |
| `Writes` as one buffer, and parts that borrow from their frame | it would remove most of a shard's allocations, but both types are public |
| poll handlers in the worker's own task | one that blocks would stop the heartbeats, and a worker would have one core |
| hold small writes for a moment | it delays a lone caller, unless the gateway asks for it, as it already can |
