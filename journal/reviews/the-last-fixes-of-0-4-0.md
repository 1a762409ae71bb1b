# An attack on the last fixes of 0.4.0

Shortly before the release, three changes went into the product, and many into tests that had failed by chance. This review's author wrote none of them.
It found no regression, and no test that had become blind to what it guards. All runs were of debug builds, on four cores of a machine whose load was 140 to 620.

## The Java SDK races a name's addresses

A small client, with the old jar and with the new, called a real replica in a network namespace, in plain text and over TLS. The JVM was told of an HTTPS proxy.

| endpoint | the new jar |
| --- | --- |
| a name with one address; with a final dot; `localhost` | answered |
| `[::1]`, `::1`, `[::1%lo]`, and a name whose IPv4 address refuses, through a relay | answered |
| five silent addresses and a live one | answered in 0.2 and 0.5 s. The old jar took 2.2 s once, and once found nothing in 4 s |
| five that refuse and a live one | answered |
| all refuse; no such name; port 99999 | `no_quorum`, with the reason |
| five silent ones, for 24 s | at most 39 sockets, and none after `close` |
| 640 clients with deadlines of 0 to 400 ms, most of them closed before any gateway answered | 5 s later no socket was left, and no thread but three of the shared pool |
| a name with `_` in it, or `1st.2nd` | **never reached**: gRPC refuses it as an authority. The old jar fails too |

The proxy was never dialled. Stripping the name would mend the last row, but would change the authority that a plain-text balancer routes by, so it was left.
The other SDKs lack the old fault: all six agents passed the test with 20 silent addresses.

## TypeScript makes no try just before its deadline

The margin is now that of Go, Java and Python. **Rust has none**, so it may say `outcome_unknown` where a refusal was to be had. That is safe, and a worker's own completion has no deadline.
An attempt to count such answers in each SDK showed nothing, since the machine was too slow: Go, which has the margin, gave more than Rust.

## A command for one replica says that its token was refused

This was only read. The new test calls straight after `token revoke`, which looked like a race. It is none: `host/apply.rs` publishes a revocation before anybody is told of it.

## The tests

| change | verdict | how that is known |
| --- | --- | --- |
| 20 silent addresses, new | sound | it fails with the old jar |
| TypeScript's last try, new | sound. A busy machine can only make it pass | it fails without the margin |
| a worker that was away: waits for the list of workers | as strict | the old and the new both fail if Python forgets its age and its successor. Both pass if it forgets only the successor, since its age then decides |
| full replicas: a limit of 12, and the proxy hangs up on a welcome | as strict for the SDKs. A limit that the server lifts now and then would pass | it fails if TypeScript denies being a newcomer |
| adapters are held until a teller reaches its step | as strict, but that they no longer race the teller there. `test_racing_attempts_under_every_fault` keeps that | a slow teller might have met shards that count as gone, so 8 s were added to each hold. Four tests on PostgreSQL passed |
| a failure timeout of 1 s, in the conformance suite and in end-to-end tests | as strict. Conformance tests that pause a replica keep the default, and the rig insists on it | read |
| endings are counted once for each dispatch | their order and kinds are still checked. A needless repeat is no longer seen here | read |
| lineage: `outcome_unknown` for a new key | as strict: it is required exactly when the gateway said it | read |
| addresses: the proxy hides `unavailable`. Zones and a delayed dispatch: a longer keepalive. Rolling restart: a first call | no assertion changed | read |
| the rigs repeat reads, commands, takes and completions | each repeat is the same request, and lasting trouble still fails | read |
| large buffers: a read follows each ping | the bounds of 200 and 300 streams are unchanged | read |
| lasting witnesses: all three replicas are awaited | stricter | read |
| more tests count as timed | only their turn changes | read |
| the outside check erases a retired disk, and gives later releases untimed twins | no assertion changed, and each follows a documented change | read |

The longer failure timeout changes fault tests, so it had a second look. Of the tests that have it and kill a replica, none pauses one, or reads a clock to time the failover.
They check what outlives it, so none was put back. What is lost is the elections that a busy machine used to add by chance.

## Runs that failed

90 of the changed tests and their neighbours ran once, at a low priority, where some took several times as long as usual. Four failed.

- The guide to Java: the stress script's folder was closed to PostgreSQL's user. That is no fault of the project's.
- `test_addresses_that_are_out_of_reach_cost_little`, twice. Go took 7 s of its 4, and Python did not visit all three gateways. It is a timed test, which CI runs late, when the machine is quieter.
- `test_a_job_is_finished_with_the_last_good_credentials[java]`: the first call had no answer in 30 s, and the logs were not kept. **The cause was not found.**
  The first guess was that the fixture kills a replica before the other two can vote. But 257 such clusters each took a job. The test itself then passed 61 times of 61, eight at once, at a load under 200. Starved JVMs are the likeliest cause, and a fault in the new dialling is not ruled out.

## Not seen

No Rust was built, so no changed Rust test ran, and no server was broken on purpose. The regressions, the new fixtures, MySQL and the Java teller's signal to its own thread were not run.
Nor were a real name server, a slow one, or a real network tried.
