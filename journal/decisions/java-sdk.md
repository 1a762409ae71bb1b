# The Java SDK

Nearly all users of XA are on Java, and had no SDK. The plan was a thin one, on the unary calls or on HTTP, so that the streams' planner would not be written a fifth time. It had to be no slower than Python's.

## The transport

A worker has no unary gRPC at all, so "thin" meant HTTP. A 20-line program tried its best case first: `java.net.http`, 64 threads, and a take and a completion for each job, with no confirmation and no heartbeat.

All of these ran in turn against three replicas, on a machine that others kept at a load of 130 to 230 on 32 cores. Each is one run, so only the large ratios mean anything. Rates are jobs a second.

| payloads of 100 B | enqueued | worked, 64 slots | processor for each |
| --- | --: | --: | --- |
| Java over HTTP | 1,815 (2,242 in an earlier run) | 921 (989), in a JVM that had not yet warmed up | 716 µs to enqueue |
| Python's SDK | 10,604 | 2,258 | |
| Java on a stream | 25,405 | 5,297 | 169 µs to enqueue, and 330 µs to work |

| payloads of 100 kB | enqueued | worked | a lone call's p50 |
| --- | --: | --: | --: |
| Python's SDK | 342 | 365 | 7.7 ms |
| Java on a stream | 610 | 517 | 7.2 ms |

`sdk/benchmarks/interfaces.py GAVEL java python_batch python_worker` repeats the last four rows; these runs had 20,000 small jobs. Unary gRPC was not timed, since it could have served only the client.

So HTTP missed Python's rate by a factor of two to six. Three other things pointed the same way:

- Unary calls and HTTP carry no lineage, identity or `is_key_new`. Through a replica's embedded gateway, an unanswered key could run again after a restore, and a branch's name needs the lineage.
- They have no ping, so a paused gateway shows only as a timeout, which for a call that waits is 30 s.
- The conformance suite's proxy speaks only the stream. An SDK on anything else would have had none of its tests.

**What was built is the stream without the planner.** `Link` dials the addresses in turn, with a head start, and takes the first that welcomes it. It keeps every **must** of the protocol, and the pings.
It has no shared search, no growing patience for thin links, and no limit on a process's dials. So it skips `test_search.py`, and one test of the order of given and learned addresses.

The first version was plainer still, and the suite showed what a plain search gets wrong: it dialled dead addresses before listed ones, ignored a gateway's `retry_after_ms` in an outage, and left a gateway that was only catching up after one.
It also forgave every late tick of its own, which on a busy machine doubled the keepalive timeout. And it read `retry_after_ms` as signed, so the largest value meant no wait.

## The worker

| choice | in place of | why |
| --- | --- | --- |
| one thread for the link and the session, and one for each attempt | a pool of `slots` threads | a handler that has lost its job, and ignores its interrupt, would hold a thread while the cluster thinks that its slot is free |
| a returned future is never cancelled | `cancel(true)` at a timeout | that ends a `CompletableFuture` and not its work, so the job's concurrency key would be let go too soon |
| futures within a result are found by a Jackson module, after a walk of its collections | only the result itself | Jackson would save a future as a bean, `{"done":false}`, and the job would succeed |
| after `System.exit`, the grace is 3 s, and jobs are charged | the usual shutdown | `exit` waits for the shutdown hook, which waits for the handler, which waits in `exit`. The worker would keep its lease for ever |
| a `void` handler with `@Async` is refused at the start | | its proxy returns at once |

## Spring's transactions

A `JtaTransactionManager` over XA resources was not tried: Gavel names and prepares its branches itself, and Hibernate would need a JTA platform and XA pools.

- **A connection is a handle, and each call goes by the thread's transaction.** Spring Boot keeps a session open for a whole web request, and that keeps the connection that it first took. Had the choice been made in `getConnection`, a read in a controller would have left every later write outside the branch.
- **A database is joined by its first statement.** Hibernate takes a connection as its transaction begins, so otherwise each transaction would prepare on every shard.
- **The decision is taken within Hibernate's commit,** from a synchronization, and with several persistence units each commit takes in the next. Flushing first and committing afterwards would run Hibernate's checks before a commit, such as those of optimistic locks, after the branches had committed.
  Committing first would tell its caches and listeners of a commit that may not come. The cost is that Hibernate logs an error when the decision fails.
- **The application declares the manager.** A condition on the `DataSource` beans' types would miss one that is declared as `DataSource`, and Spring Boot would then quietly supply a manager for one database. For the same reason, a `GavelDataSource` refuses to work within another manager's transaction.
- **`@Transactional` has no key,** since a transaction manager cannot skip or repeat its method. `run(key, work)` does both.

## The tests

The same faults as for Python and Go found nothing wrong in the branches, and two faults in the Java teller. It hung if a MySQL branch failed just before its prepare.
And a cold JVM can take longer than the adapter's 200 ms between the cluster's answer and its first commit, so that it never came to the step at which it was to be killed.


A JVM took 1.0 s of processor to start and give up one call, and 0.4 s with an archive of its classes. So the build makes that archive, and only the guide's test starts Maven.
