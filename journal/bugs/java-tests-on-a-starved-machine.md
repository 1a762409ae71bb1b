# Three of Java's tests on a starved machine

[An earlier hunt](java-and-branch-tests-failed-by-chance.md) left three tests that had each failed once, at loads of 230 to 500 on 32 cores. None was seen to fail this time, so no cause is proved. All three wait for a cold JVM, and one change made that cheaper. No test's limits have changed.

## The tellers

Two of the tests start tellers, and failed while those started. Of the 4,900 classes that a teller loads, about 650 came from jars and not from the archive: both JDBC drivers, the logging that Spring's data source starts, and the SDK's own commit.
They are archived now, and the teller does without Spring. One transfer took 0.92 to 1.16 s of processor in four runs, against 1.17 to 1.57 s. The archive grew from 25 to 39 MB.

## `test_it_soon_leaves…[java-silent]`

Its limit is a median of 450 ms. On one core, beside busy loops:

| busy loops | Python | TypeScript | Java | Java, with two threads for all sockets |
| --: | --: | --: | --: | --: |
| 7 | 262 | 276 | 308 | |
| 12 | | | 387, 331 | 328, 283 |

gRPC starts another thread for nearly every dial, which the last column avoids. That was left out: two noisy runs prove little, and it gives up the native transport and ties the SDK to Netty 4.2. The patch is in `../unmerged/java-shared-socket-threads.patch`.
