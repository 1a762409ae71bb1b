# End-to-end tests failed by chance

Four whole runs of the tests in a row each had one to three failures, and never the same ones.

## How we looked

We ran the `e2e` stage over and over, a process for each test and in a random order, 14 to 24 at once on 16 cores. A second loop repeated the suspects and the shortest tests.
The machine was shared with eight builds, and its load average had a median of 330 on 32 cores. So these rates are far above a quiet machine's, and nothing here was run on a quiet one.

| build | the whole stage: runs of a test | about so many passes | failed | the second loop: runs | failed |
| --- | --: | --: | --: | --: | --: |
| before | 3,780 | 6.9 | 21 | 834 | 12 |
| after the first fixes | 3,154 | 5.7 | 10 | 2,491 | 10 |
| after the next | 2,778 | 5.0 | 5 | 4,096 | 1 |

The second loop's tests differed from row to row. The last fixes were run only in the tests that they touch.
The `archive` and `storage` programs passed 7 runs of 7, and the two programs of property tests in `server` passed 76,800 cases of each property.

## Causes

| test | cause | fix | failed before | after |
| --- | --- | --- | --: | --: |
| `a_jobs_options_reach_the_cluster…` | Cancelling now follows a retry, and raced with the worker that fails it | It cancels before the retry, and after that has failed | 9 of 40 | 0 of 64 |
| `replicas_together_refuse_a_crowd…` | [Below](#the-crowd) | A new connection for each try | 5 of 1,006 | 0 of 389 |
| `no_list_of_empty_entries…` | A frame that arrives slowly is acknowledged in empty frames. The test took one for its answer, or waited for ever for the trailers behind one | It reads past them | 11 of 45 | 0 of 25 |
| `without_a_majority_errors_come_in_time…` | It needed a link's timeout of 1 s to fit in two waits of 500 ms. And a client with one address goes on dialling in an outage, so the gateway sometimes counted two streams | It awaits the words, counts between dials, and checks that no other stream was adopted | 4 of 71 | 0 of 15 |
| `a_gateway_leaves_a_thief…` | New credentials make a gateway link again, and the replica's own address sometimes won | That address is shut until the end | 1 of 17 | 0 of 15 |
| `promtool_accepts_the_rules…` | It computes for 26 s on a quiet machine, and had 60 | It has 600 | 7 of 7 | 0 of 11 |
| the shelf's `fill` | It took `duplicate` for an old key, but an SDK's own retry may set that | It reads that the key is unknown first | once | never |
| `a_wiped_disk_makes_no_majority…` | A replica's status answers before its own gateway has reached it | It passes over that one refusal | once | never |

Two faults were the product's. Between them they fit ten failures, all in secured clusters, most of them a command that said that no replica answers.

- **A process's first random byte costs about 50 ms**, since the TLS library seeds itself from the processor's jitter. That fell inside the first handshake, and so inside a command's 750 ms and a peer's 1 s. It now happens when the credentials are loaded. From a command's first dial to its second took 51 to 86 ms, and now takes 8 to 20. Building the library without that source would save the time altogether, but is a choice about security, and was not made.
- **`trust-disk` and `backup --replica` ignored `--retry-for`** when they looked for their replica. They now ask again while any endpoint is silent. Its test fails on the earlier build.

From reading alone: `kill(SIGSTOP)` wakes one thread, and the others run on until that one gets a core. The harness now waits until a thread has stopped. No failure was traced to this.

## The crowd

With four streams and a limit of four, one newcomer was refused and the next got in. We first blamed counts that had yet to arrive, and waited for them. That passed 67 runs, and then failed twice in 164 on two cores.

So we held a cluster at its limit and probed it for 25 s, three times. One probe got in, 1.3 s after a replica had been found slow and had asked its streams to move. That is by design: the limit lifts whenever a replica is out of touch or welcomes nobody, since its streams need somewhere to go. The failed runs' logs show neither, so that this was their cause is an inference.

The test already polled for its first refusal, but reused one connection for the second, and a connection that has got in is no newcomer. It now polls with a new one each time. It still fails if naming the cluster lets a newcomer in, and no longer demands that the limit holds without a break.

## What is left

- Two tests hold a command to the promised 2 s, of which it spends 1.5 s retrying. They failed 7 times, by at most 0.2 s, at loads of 200 and more. They already run when nothing compiles, and we did not change them.
- `calls_far_beyond_the_window_are_refused` must send over 30 MB in the 1.2 s for which a leader without followers holds calls. It failed 5 times in 37, four of them before we raised that loop's priority. We found no event to hold it by.
- A command still gives up after one survey of 750 ms, unless `--retry-for` is above its default. Two tests now raise that.
