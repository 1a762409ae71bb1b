# The TypeScript SDK

Node.js programs had only HTTP, where a handler that blocked the event loop lost its lease on every attempt. An SDK had been written for 0.2.0 and [left out](left-out-of-0-2-0.md).
Its link was kept and brought up to date. Its worker was rewritten, since it predates workers that end their own attempts. It has no shard library.

## Choices

| choice | in place of | why |
| --- | --- | --- |
| gRPC framed by hand on `node:http2` | `@grpc/grpc-js` | one streaming method is all that it calls, and the search needs control of each connection |
| the session, overruns and each `Finish` on a thread of their own | the event loop; handlers on threads | nothing that a handler does can delay them. Handlers stay ordinary closures, with the program's pools and modules |
| one atomic exchange in shared memory decides whether a job began | messages, as in Python | Python needs an echo and a grace of 100 ms, and still has a window in which a job that never began is charged. Threads share memory, so here there is none |
| each ending is posted at once, and each handler begins in a task of its own | gathering a turn's endings into one message | gathered endings wait for the next handler, which may block. Posting is about 9% of the program thread's samples in the benchmark |
| at most 20 ms of starts in a turn of the event loop | starting all that have come | 256 handlers of 20 ms each would starve those that await for 5 s, and time them out |
| messages generated by each build | committing them | a change to `proto/` cannot leave them stale |
| whole numbers beyond 2^53 are read as `bigint`s, and refused as `number`s | rounding; refusing both | a Go or Python producer's 64-bit id must survive. `JSON.stringify(2 ** 60)` does not even print the number that it holds. Node.js 20 has no `JSON.rawJSON`, so they pass through as marked strings |
| a fencing token is a `bigint`, and an epoch a `number` | both `bigint`s | a restore can take tokens to 2^58, and epochs only to about 2^48. A `bigint` in a `Transaction` would make `JSON.stringify` of it throw |
| promises within a result are awaited | failing the job, as Python does for a coroutine | a promise is already running. `return items.map(async ...)` would otherwise end the attempt while its work goes on, and a rejection would end the process |
| a function fails the job only as the result itself, or in its arrays | anywhere within it | `return axios.post(...)` gives a plain object that holds callbacks, and its work is done |
| the SDK's classes are known by a registered symbol | `instanceof` | npm can install two copies, and the other's `Finish` would be saved as a JSON result, with nothing committed |

A handler that blocks past its timeout is never told, so its result stands until the overrun has been reported. Throwing finished work away would only run it again.

What it cannot see: a promise that a handler has dropped, and the rest of a `Promise.all` after one has failed. The guide says so. Aborting the signal at every attempt's end was rejected, since the errors of such strays would be unhandled rejections, which end the process.

## What the review of the old code found

- A handler that was told to stop had its job handed back at once, while it still ran.
- A `Finish` was given up after 40 s, was not sent again after a retryable abort, and ran on the event loop.
- A returned generator or array of promises was a success.
- Tokens went through `Number`.
- A `Uint8Array` payload was encoded at each try, so a caller that reused its buffer changed the request.
- Each call added a listener to its `AbortSignal`, so a batch drew Node's warning of a leak.
- A key's lineage was noted for its own call alone, and not for a transaction's jobs.

The first run of the conformance suite on the new code failed two of its shared tests. One was the SDK's: a call that reached only a drill said `conflict` and not `no_quorum`. The other was [a race in the test](../bugs/a-test-dropped-a-dispatch-twice.md).

## Speed

`sdk/typescript/benchmark/jobs.ts`: one Node.js 20.20 process on four cores enqueues a backlog, and then works it off. Payloads are JSON. Gavel had three replicas on one disk.
BullMQ 6.9.14 had one Redis 8.8.0 on the same disk, with `appendfsync always` and no replica. They took turns, three times each.
**The machine was very busy** (a load of 60 to 90 on 32 cores), so the rates are low, and only their ratios mean much. Figures are medians, with ranges.

| payload | callers, slots | | Gavel, jobs/s | BullMQ, jobs/s | ratio | Gavel, µs of Node's processor time | BullMQ, µs |
| --- | --: | --- | --: | --: | --: | --: | --: |
| 100 B | 1,024 | enqueue | 27,900 (27,400 to 31,000) | 14,800 (11,900 to 15,200) | 1.9 | 32 | 54 |
| 100 B | 1,024 | work | 33,200 (30,600 to 35,300) | 4,340 (4,130 to 4,340) | 7.7 | 29 | 132 |
| 100 kB | 32 | enqueue | 707 (631 to 782) | 365 (354 to 450) | 1.9 | 802 | 1,086 |
| 100 kB | 32 | work | 873 (837 to 963) | 629 (522 to 641) | 1.4 | 807 | 1,123 |
| 100 B, one run | 1 | enqueue | 324 | 818 | 0.4 | | |
| 100 B, one run | 1 | work | 216 | 586 | 0.4 | | |

The aim was twice BullMQ's jobs with many callers. A job's enqueue and work together take 66 µs of the clock against 298, which is 4.5 times; at 100 kB it is 1.7 times. A lone caller waits for a majority's disks and a hop between replicas, which Redis does not.

Enqueueing small jobs was the worst gap at first: 46.6 µs a job against BullMQ's 51.1, with 256 callers. Each step was added to the last, and timed three times in turn, with 1,024 callers:

| step | µs for each enqueue |
| --- | --: |
| as taken up | 40.0 (39.3 to 43.9) |
| a job's options checked without rest patterns or `create` | 38.1 (33.6 to 42.0) |
| UUIDv7s from `randomUUID`, which also drops a dependency | 37.8 (36.1 to 40.4) |
| `JSON.stringify` without a replacer for plain data | 37.2 (34.5 to 42.6) |
| a submission written field by field, into a writer that is kept | 32.4 (32.4 to 36.5) |

Only the last step, and the total, stand out from the noise. The profile had suggested over a tenth for the first. It is now flat, and led by the collector at 14%.

At 100 kB, `perf` shows 11% in V8's serializer of strings, 9% in copying, and more than that in major collections, which large buffers set off. A job's bytes are copied into three new buffers on the way out, and three on the way in.
Writing frames without joining them, and transferring payloads between the threads, would each save one. Neither was tried.
