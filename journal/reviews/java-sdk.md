# An attack on the Java SDK

Somebody who had not written the SDK built a service from [its guide](../../docs/guides/java.md), and read the code behind each promise. The machine was at a load of 120 to 450 on 32 cores throughout, so no time here is a measurement.

## The service

An HTTP checkout over two PostgreSQL databases, with `run(key, ...)`, and a `@Transactional` handler that ships each order and completes its job. Each pool had four connections, and one had autocommit off.
Eight callers retried under their keys. A tenth of the orders threw, and a tenth of the first attempts threw an `Error`. The leader was killed, and later paused. The service was replaced twice, by SIGTERM and by SIGKILL.
The answers were then compared with both ledgers, the balances, the jobs and the shipments.

| run | orders | result |
| --- | --: | --- |
| plain JDBC with no Hibernate, built with an empty Maven cache | 1,460 | one shipment was made twice: the first row below |
| the same, after the fixes | 1,501 | all agreed |
| Spring Data, behind `LazyConnectionDataSourceProxy`, with `provider_disables_autocommit` | 1,928 | all agreed |

## What broke

Each of the first six was seen with the SDK as it had been.

| what happened | cause | now |
| --- | --- | --- |
| A handler that timed out in `Thread.sleep` had its SQL committed, and its next attempt ran that again | Spring commits on a checked exception, and an interrupt is one | such a handler is refused at the start. The manager cannot see the exception, so it could not roll back instead. A service that the handler calls is not checked |
| **A transaction tore, and said `committed`:** one persistence unit's changes were never flushed | its data source was wrapped, as tracing libraries do, and the test was `instanceof` | `isWrapperFor` |
| The same, for a unit that is on no shard | Spring lets any unit be written to in any transaction | the commit fails. The first fix looked in `doCommit`, and found nothing: Spring has closed such sessions by then |
| `run` threw `RefusedException`, "no effect, ever", for a transaction that had committed | an `afterCommit` callback's own refusal was thrown on | it is logged, as in Python, and the outcome is returned |
| In such a callback, a row outlived its `rollback()` | every connection ignored `commit`, `rollback` and `setAutoCommit` until the callbacks were over | one that is taken after the end is the pool's own |
| With autocommit off, a web request that had read held two connections in its transaction, so a full pool would deadlock | the first was given back only in autocommit | it always is, and a later `commit()` of it fails |
| Read: RxJava's and Mutiny's types, most lambdas, a JPA query and an unsent `RestClient` call passed for results | only publishers and a few of the JDK's types were known | they fail the job. Only the JDK's own are tested. The rest is [a known issue](../../docs/known-issues/lazy-object-passes-for-a-result.md) |
| Read: a client with one gateway never asked for pieces, so a large reply on a thin link might never come | the flag was set only by a dial beside a silent stream | silence sets it. No test shows that |

## The tests that might fail by chance

A failover's ping, its time-out and its next dial each waited for a tick of 25 ms, and now have exact timers. A paused gateway then cost a worker a median of 271 ms, against 464 to 534 ms before. Most of that difference must be the machine: Python failed the same test beside it.
A dial takes a warm JVM about 20 ms of processor, and the first about 1.4 s, so Java's tests are the first to fail on a starved machine. `test_it_soon_leaves_a_gateway_for_one_that_serves` passed at a load of 140, and failed at 230, where a plain read took up to 424 ms.
The teller also set up TLS with MySQL for each transfer, which Python's does not, and now does without.

## Read, and left

- No order of a stop, a timeout and a `Finish` was found that reports a wrong ending, nor a path from an unanswered try to a refusal.
- After an unknown outcome Hibernate is told of a rollback. If the adapters commit later, a second-level cache could have been refilled with the old row meanwhile. That was not run.
- A JPA provider other than Hibernate is never flushed, if Hibernate is absent. The guide promises only Hibernate.
