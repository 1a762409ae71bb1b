# Tests of Java and of branches failed by chance

One cause was a bug in the Java SDK. The rest were races in the tests.
They were hunted with debug builds, at a load of 200 to 600 on 32 cores. Most runs had a *stutter*, which paused a run's own processes at random, for 20 to 300 ms.

## The Java SDK left a name's addresses to luck

`test_an_sdk_finds_the_address_that_answers[java]` has a name with three addresses, of which two accept connections and say nothing.
The protocol says to race them. The SDK only had gRPC shuffle them, and gRPC for Java stays with the first that accepts a connection. So each attempt drew one address, and the next came 2 s later.
A call's 30 s held 15 draws, which all miss once in 440 times. The test needs six connections, so it should fail about once in 75 runs.

`Dial` now looks the name up, gives each address a head start of 100 ms, and takes the first whose process answers.

| 300 clients with that name | median | worst | over 10 s |
| --- | --: | --: | --: |
| before | 2.11 s | 24.3 s | 38 |
| after | 0.15 s | 0.31 s | 0 |

gRPC's own racing is switched on only for a whole process, which a library must not do. Its `round_robin` would keep a connection to every address. Neither was tried.

## An adapter overtook a teller

A teller kills or stops itself at a step, such as "before committing b". But an adapter commits a branch 200 ms after its delivery. A teller that was so late found the work done, never came to its step, and ended by itself.
This was found by reading. With the cluster's first answer held for 350 ms, `test_an_application_is_killed_at_each_step` failed 6 cases of 6, and now passes all 6.

Java's teller had a second race, which was read and never seen. It sent SIGSTOP to its process's id, so another thread had to be scheduled before the one at the step would stop. It now names its own thread.

## A test hid a real Welcome

`test_after_go_away_it_is_served_until_it_has_moved_and_no_call_fails` turned every Welcome into a notice of an outage, to keep the client from moving. After a real outage, the old stream's own Welcome was turned too, and the client rightly held its calls for ever.
Six failed runs had their streams recorded, and each showed a real outage. A first guess, that any election would do, was wrong: a pause of the leader alone failed nothing.

| | before | after |
| --- | --- | --- |
| two replicas paused for 0.6 s at that point, for each SDK | 6 of 6 failed | 0 of 6 |
| Java, with the stutter | 7 of 270 | 0 of 336, with a `STEADY` cluster too |

## Changed tests

| test | change | why it is as strict |
| --- | --- | --- |
| `test_it_is_not_left_to_luck` | new: the test of names, for Java, with 20 silent addresses | it failed with the old SDK, in its one run. The other test is unchanged |
| every user of `killed_at` and `paused_at` in `test_branches_faults.py` | the adapters are paused until the teller has reached its step | no assertion has changed. They must still end every branch, and now after a pause of their own. `test_racing_attempts_under_every_fault` still kills tellers beside adapters that run |
| the others of that file, and MySQL's guide | a `STEADY` cluster, whose failure timeout is 1 s | none pauses a replica, or is about elections. The racing test keeps the default |
| `test_after_go_away…` | the old stream's notices and refusals pass, and only its answers about jobs are lost | the other gateways still refuse, the same answer is lost, and no assertion has changed |
| `test_a_rolling_restart_reaches_no_caller_as_an_error` | the client makes one call before the orders begin | it failed once, with a JVM that took most of an order's 10 s to start. The deadline stands, and the restarts now always meet a client that is connected |

## Left as they are

- **`test_it_soon_leaves…[java-silent]`** is timed, and had [failed at a load of 230](../reviews/java-sdk.md). No fault was found. In six runs its median was 258 to 267 ms, against Python's 247 to 254 and a limit of 450.
- **`test_racing_attempts_under_every_fault`** had [failed at a load of 400](../reviews/branches-on-mysql.md), while three JVMs started. It passed 39 runs of 39, 14 of them with Java. It still needs a machine that can prepare a branch in about 100 ms.
- **`test_an_application_is_killed_at_each_step[java-mysql+postgres]`** failed once, at a load of over 500. Each of its JVMs took 15 s or more to begin dialling, and the fourth had not reached its step after 30 s.

That failure and the rolling restart's were the only ones in 1,411 runs of tests of Java, branches, names and connections. The two examples passed 13 runs of 13.
An earlier batch is not counted, since the stutter itself spoilt it: its pauses passed for a teller's own, and PostgreSQL could not enter its folder.
