# Conformance tests failed by chance

Three whole runs of the tests in a row were each spoiled by one or two failures, never the same ones. This entry covers the conformance suite, apart from its tests of Java, names, connections and branches.

## How we looked

A throwaway runner dealt the tests into shuffled shares, and ran about two shares to a core. Every 0.5 to 1 s it paused a few of a share's processes, or all of them, for 20 ms to between 0.3 and 0.7 s.
Other work kept the load average at 150 to 600 on 32 cores. So these rates are far above a quiet machine's, and nothing here was run on a quiet one.

| run | tests | passed | failed |
| --- | --- | --: | --: |
| at first | patient | 1,193 | 5, and 8 more while a helper function was being edited |
| after the first changes | patient, mostly the newer files | 761 | 1 |
| likewise | timed | 565 | 0 |
| likewise | those that kill or pause replicas | 129 | 1 |
| likewise, pausing only replicas, with the default failure timeout | patient | 699 | 0 |
| near the end, at loads of 400 to 600 | all | 1,830 | 17: two patient, and 15 [timed](#what-is-left) |

## One fault was the product's

**TypeScript made tries up to the very deadline.** Go, Java and Python stop half a backoff short of it. A try that was still in flight at the deadline turned a clear refusal into `outcome_unknown`.
A `Finish` that named a mistaken shard then waited a second minute, and an at-most-once job ended as lost, not failed. That fits an earlier failure of `test_a_finish_waits_a_minute…` in TypeScript alone, which we did not reproduce: it was found by reading.
`test_no_try_is_made_so_near_the_deadline…` counted seven tries before the fix, and allows six.

Rust has no such margin either. Its `Finish` counts its minute in another way and is not affected, its answer is honest, and the gateways and the command use that code. So it was left alone this close to a release.

## The lineage test

`test_an_unanswered_key_does_not_run_again_after_a_restore` expected `key_expired` for a new key, and three SDKs of six said `outcome_unknown`.

We first suspected that the calls had gone out on streams that were being cut, and then an election. But no earlier call was answered before the cut (3 runs), and pausing the leader changed nothing (4 runs).
Pausing each replica in turn reproduced it in 2 runs of 3. A gateway whose home is 100 ms late sends its calls to another. The first copy may yet be saved once the cluster reopens, so the gateway itself answers `outcome_unknown`. The SDKs were right, and the test was wrong.

## Every change to a test

| test | cause | change, and why it is as strict | failed before | after |
| --- | --- | --- | --: | --: |
| all that pause no replica | A pause of 80 ms elects a leader, about every 5 s under the runner. Participants must then claim again, through filters that drop claims, and streams move | Their clusters have `--failure-timeout 1s`, which the product reaches by itself on a noisy machine. A killed leader is replaced as soon as before. The tests that pause a replica keep the default, and `Cluster.paused` insists on that. No assertion changed. What is lost is elections that no test asked for | | |
| the lineage test | above | It expects `outcome_unknown` exactly where the proxy saw the gateway say so for that key, and `key_expired` otherwise | once in CI | 0 of 8 |
| `…that_was_away_does_not_take_its_name_back…` | After an election the cluster sends no refusal until the worker claims, and its claims were dropped. That is our reading; no log was kept | It waits until the cluster no longer lists the worker. The rest is the same | 2 of 7 | 0 of 47 |
| `test_what_is_held_is_listed…`, and the rig | `gavel cluster settle` gave up after its default 1.5 s | The rig's commands retry for 30 s, and its reads of workers and stock wait as long. No test here is about those limits | 1 of 3 | 0 of 11 |
| `…is_enough_to_go_round_all` | Probably a real `Unavailable` cost an address its turn | That file's proxy drops real notices, and the welcome follows. The counts are still exact | 1 of 16 | 0 of 57 |
| those that compare a list of endings | A worker must repeat its endings after a grant. Found by reading | Each pair of dispatch and outcome counts once. Order, kinds and number are still exact | never | |
| `…is_told_to_try_later…` in `test_full_replicas.py` | The limit is lifted while a replica seems slow, so the client got in | The proxy hangs up on a welcome while the replicas are filled. The refusal is still a real one, and an SDK that is never refused still fails. It no longer demands that the limit holds without a break | once | 0 of 165, with the next |
| both tests in that file | Each stock shard still read a stream that it had left for a silence. With the worker and the client that made six, the limit, for 30 s | The limit is 12, and each replica is still filled beyond it | 7 of 146 | 0 of 165 |
| `…spends_on_its_way_is_not_its_own` | The worker left the held stream after 4 s, and fetched the job | Its keepalive timeout is 600 s, so the job really is held | 1 of 35 | 0 of 18 |
| the two moves in `test_zones.py` | A stall sends a stream to another zone, and it is sent back only after 10 s without one. Two detours outlast the wait | A keepalive timeout of 4 s, as behind the proxy. That was not enough, so they are now timed. The wait is the same | 1 of 17 | 1 of 69, still under load |
| `test_a_finish_waits_a_minute…` | Any unanswered try in the minute leaves a doubt, and the last may have only 0.5 s | Timed, and otherwise the same | 1 of 34 | not run again |
| `test_a_rolling_restart…` | Orders come at a fixed rate, with 10 s each | Timed. A failure now shows the errors | 2 of 33 | not run again |

## What is left

At loads of 400 to 600, timed tests missed their limits: 15 times with the pauses, and 12 times in 140 runs of the earlier suspects without them. The same tests had passed 565 runs at a load of 150. No limit was changed.
The first to go are `test_a_paused_gateway_costs_under_half_a_second`, whose costs were scattered and not those of [rule 6](../reviews/the-last-wrong-endings.md#a-paused-gateway-that-cost-16-s), and `test_addresses_that_are_out_of_reach_cost_little`.

In one dump, the test's process still had TCP connections that seemed to be those of Python clients closed 10 s earlier. Their streams had ended. We did not look into it.
