# An attack on workers that end their own attempts

It covers the Rust and Go workers and `gavel worker`, after [the shell's rule](../decisions/the-shells-rule.md), [the session thread](../decisions/a-thread-for-sessions.md)
and [completing without a deadline](../bugs/a-finish-gave-up-in-an-outage.md). All runs were of debug builds on a crowded machine.

## What broke

**A mistyped shard held its slot for ever.** A completing transaction was resent after every `shard_unavailable`, and only Python logged that. With no timeout on the job, all five kinds of worker were still `running` after 90 s. In 0.3.0 the attempt failed, and named the shard.

| option | why not |
| --- | --- |
| warn, and tell users to set timeouts | the default still hangs |
| give up after some minutes of any `shard_unavailable` | a shard that is merely down costs finished work again |
| have the cluster refuse such a transaction for good | a shard that starts a second after its workers costs an attempt, and it needs a new cluster version |
| a new field in `Problem` | a cluster of 0.3.0 would not send it |
| **give up after a minute of "has not joined"** | chosen. It rests on the words of a detail, so the protocol's page states them and a test holds every SDK to them |

A longer deadline that the caller gave still counts. Go now makes calls of a minute each, as Python does, since its client retries within a call.
Test: `test_a_finish_waits_a_minute_for_a_shard_that_has_never_joined_and_longer_for_one_that_has`.

**A Rust worker may dial twice as it starts.** On a runtime with several threads, the connection can dial before the worker moves it to the session thread, which drops that attempt. That costs a handshake and no more.
But `test_a_slow_greeting_is_taken_and_the_other_attempts_are_closed` greets only the first stream, and failed once in seven runs. The cause was read from the code, and not reproduced.
The Rust agent now starts its worker on a runtime with one thread, where nothing can dial first. Delaying every connection's first dial was rejected: it slows clients, and only narrows the race.

**One case had become looser.** `background_process_fails_the_job` is about a job that failed after 11 s of waiting, and its leftover had been cut to 2 s. It is 12 s now.
The other four changed cases fail on 0.3.0, and the two changed conformance tests assert all that they did.

The old `crates/sdk/src/worker/shift.rs` was still in the tree, though no longer compiled.

## Limits that stay

- **`gavel worker` times a program out until it notices an outage.** Two of three replicas were killed or paused, with and without a gateway, and six programs then ran `--completes`. Their timeouts were 0.3, 0.7, 1.5, 2.5, 4 and 6 s away.
  Of the 24 at-most-once jobs, two at 0.3 s and one at 0.7 s were `lost`, and the rest succeeded. Closing that would take a round trip through the log before every timeout.
- **A filter that holds neither output is killed, and its job succeeds.** `seq 200000 > >(sort -r >file 2>&1)` leaves an empty file. Nine such programs ended alike under 0.3.0 and now. The manual says to `wait`.
- **A Go worker with 512 computing handlers** on one processor also loses its lease with 0.3.0's SDK and cluster.
- **A Rust handler that blocks past its timeout and then returns has succeeded.** The page on jobs said otherwise, and now says so.

## What held

- **A new key never applies parts twice** (read, not run). It is taken only after an abort, or in Python after `key_expired`. The cluster pins an attempt to one transaction at a time, and a commit ends the attempt.
- **Outages longer than one of those calls.** With the only replica killed or paused, or the shard killed, for 70 s, at-most-once jobs in Rust, Go and Python all completed.
- **New Rust, Go and command workers on a cluster of 0.3.0:** timeouts, concurrency keys and completing transactions.
- **A roll and a raise from 6 to 7 under them,** each with three running jobs. One completed, one was cancelled and freed its key within 0.2 s, and one timed out at its 30 s. No worker exited.

## Not examined

The session's cost of about 5 µs a job could not be measured on this machine, so nothing was changed for it. Dropped runtimes and paused time were only read.
