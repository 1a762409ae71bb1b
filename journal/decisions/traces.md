# Carrying a trace

**The problem.** An order that is slow or refused has to be followed from the client into the shards and workers. Those may be on other replicas, and may get the work after a
failover, so the trace has to be in the log. Most work has none, and the replica's rate is limited by cache misses.

| choice | instead of | why |
| --- | --- | --- |
| 25 bytes in a box | the 55 characters, or 26 bytes in every row | Without a trace, a submission grows by one byte in the log, and its row by a word. |
| Beside the spec, in `Keyed` | in the spec | The fingerprint is of the spec. A retry is usually in a new span, and must not be `key_reused`. That missed the jobs inside a transaction: see [fingerprints.md](fingerprints.md). |
| Sent with the decision too | having shards store it | No shard's disk format changes, and a shard that restarts between vote and decision still has it. |
| Checked by the replica alone | in each SDK | One parser, and shards can rely on what they get. |
| Plain text in the SDKs | a dependency on OpenTelemetry | The glue is a few lines, which the guides' tests run. |

It is dropped when the work finishes, since records are kept for a day or for good. A failed job's record holds the submission, and so has the one byte.
`tracestate` is not carried: it can be twenty times the size. A version later than 00 is passed on as 00, as the standard asks.

The effect on the peak rate, with traces or without, has not been measured.
