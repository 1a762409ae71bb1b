# A first user's review of the TypeScript SDK

A model that had not written [the SDK](../decisions/typescript-sdk.md) built a service from the guide alone, with a package from `npm pack`. Only then did it read the source, and aim at what it read. The machine had a load of about 110 on 32 cores.

## The service

An HTTP shop under `node:cluster` and `tsx` placed two-shard orders, each with a shipping job that ended in a `Finish`. The leader was killed, and two workers were then replaced by one that esbuild had bundled as CommonJS.
All 2,012 orders committed with no error, and the stock showed 2,012 shipments. Every process ended by itself, a `require` script included.

## What broke

| find | cause | now |
| --- | --- | --- |
| A handler that transferred `payload.bytes.buffer`, as to a pool of threads, emptied the payloads of the jobs beside it. One that sent the buffer on sent their payloads, and memory that was never initialized | Payloads were views of their frame, or of Node's pool, and a message between threads clones that buffer once for all its jobs | a `Payload` copies its bytes |
| Jest could not load the package. Nor could `tsc` with `module` at `commonjs` or `node16` | It was only an ES module. The `require` of Node.js 20.19 helps neither | it has a CommonJS build too |
| A job succeeded with its work undone if it returned an RxJS observable, which is what NestJS's HTTP client gives, an unanswered `http.request`, or a running thread | not among the signs of undone work | each fails the job. Other lazy objects are [a known issue](../../docs/known-issues/lazy-object-passes-for-a-result.md) |
| The result `{"constructor": {"name": "Timeout"}}` failed its job for good, as "a timer" | the value's own property was read | the prototype's is |
| A `Blob`, a `DataView` or a `Response` in a payload was sent as `{}` | opaque types were a list | any object that has a tag of its own and no properties is refused |
| The shop's `JSON.stringify(order)` gave each vote as an array of bytes | `Payload` had no `toJSON` | it shows JSON, text or base64 |
| A worker that was bundled whole died with "Invalid URL", or "Cannot find module" | its thread's file was missing | the error says to make the package external |

**CommonJS alone** would have been one build. It was rejected, since a client could then no longer be bundled into an ES module. With the export condition `module-sync`, Node.js 20.19 and later load one copy for both `import` and `require`.
The thread's folder comes from a `.cts` file, since CommonJS has no `import.meta`.

**The copy has a cost.** `benchmark/jobs.ts` ran with and without it in turn, three times, on the busy machine. At 100 B, a worker's processor time for a job rose from 56.5 µs (50.3 to 57.2) to 61.1 (58.7 to 69.5), and an enqueue's from 42.7 (40.9 to 43.8) to 44.3 (43.5 to 48.3). At 100 kB the noise hid it.

**A copy made only when `bytes` is read** would spare those who call only `json()`. It needs a private field, and `assert.deepEqual` would then take any two payloads for equal.

## What held

**An upgrade under load.** Three replicas of 0.3.0 were rolled to the new build, the cluster version was raised under a live worker, and each replica was then killed in turn. Meanwhile a second worker was replaced ten times, with graces of 0 to 200 ms, and some handlers blocked for 3.7 s.
A hook recorded each attempt's start and end, and whether its signal had been aborted. Of 4,345 jobs:

- no call failed, and no handler had another job's payload;
- 1,242 jobs ended in a `Finish`, and the shard counted 1,242 effects;
- each of 621 at-most-once jobs began exactly once. Three were `lost` as handed back, and each of those had begun and been aborted by a grace, as [jobs.md](../../docs/guides/jobs.md#how-an-attempt-ends) says;
- attempts under one concurrency key overlapped, and 17 jobs with a timeout of 150 ms finished more than once. All of that was in the first 22 s, which is about how long the roll took: at version 6 the cluster times attempts itself, and frees their keys at once. There was none in the last 18 s.

**Libraries' objects.** What axios, got, superagent, undici, `fetch`, execa, nodemailer, winston and zod return failed no job.

**A client whose event loop turned only every 2.5 s** connected, and saved 500 kB, with no error.

**A script whose every endpoint dropped its packets** was refused at its deadline of 1 s, and ended 1.8 s later. The guess had been that its pending connections would keep it alive.

**Read, and not run.** The mark of a `bigint` is a random UUID that never leaves the process, so no user's text can have it. No order of a grace, a stop and a `Finish` was found that reports a success which has not committed.
Thin links were left to the conformance suite, whose 212 tests for TypeScript passed three times of three.
