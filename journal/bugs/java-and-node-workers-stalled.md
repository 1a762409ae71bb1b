# Healthy Java and Node.js workers stalled, and broken ones stayed

Found by a tester, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A stalled download's timeout stopped every heartbeat | an interrupt closes the channel that its thread reads, and that blocked the session's loop | the interrupt comes from another thread | `ThreadsTest` |
| After handlers had run out of memory, a worker held its jobs for good | the loop logged an `Error`, and went on from a step that was half done | any `Error` in the worker's own steps stops it with `broken`. A thread that needs no memory to wake keeps trying to end the session | `ThreadsTest` |
| Asynchronous calls never ended behind a parallel stream | their futures ended on the common pool | they end on the SDK's threads | `ThreadsTest` |
| A Node.js worker lost its lease when its gateway stopped | `dns.lookup` queued behind the handlers' hashing | a look-up that takes over 100 ms gives way to the name's last addresses. A worker looks every gateway's name up ahead | `test_typescript_setups.py` |
| Spring stopped other beans while jobs still ran | the worker had the default phase, which other beans share | it is drained by the first listener of the context's closing | `WorkerLifecycleTest` |
| A worker that was refused during the start was reported live | Spring Boot publishes `CORRECT` afterwards | `BROKEN` is published again | `WorkerLifecycleTest` |

## Cost

A Java worker now stops if a handler's full heap happens to hit one of its own steps, and the jobs beside it run again.

## Left

On a JVM that sees one processor, a long counted loop has no safepoint, so the next collection stops the heartbeats too. Only heartbeats from another process would cure that, and that was not tried. It is [a known issue](../../docs/known-issues/java-loop-stops-heartbeats.md).
