# Every incident, on the redesign

The seeds were named before any run: **7401** for the incidents, **7402** for `crowd`, **7403** for the other scenarios, and **7404** for the runs of the mended checks.
All runs used 190af065's release build, on 32 cores that were shared with compilers and other tests.

**No run found lost work, a second effect or a wrong answer,** and every forgery was caught. **`crowd` failed on timing in both of its runs,** so it has still not passed on the redesign.
With [the first runs](promise-check-after-the-redesign.md), every incident has now run by both routes, and so has every scenario but `crowd`.

## Incidents

Of 193 runs, 183 exited with 0. The other 21 pairs of incident and route had passed in the first runs, and were left out.

| | runs | exited with 0 | load average | longest stall of a recorder |
| --- | --: | --: | --- | --: |
| `combined.py` | 12 | 12 | 44 to about 300 | 0.4 s |
| older incidents, twelve at a time from one command | 75 | 65 | 44 to 381 | 6.7 s |
| the rest of those, ten at a time, each from its own command | 96 | 96 | 123 to 318 | 2.8 s |
| `upgrades.py`, with all three of 1ceb87d's SDKs | 8 | 8 | 123 to 252 | 1.2 s |
| `batches_across_failovers`, as mended below, with seed 7404 | 2 | 2 | about 300 | 0.1 s |

In the combined incidents, the longest wait for a save was 2.9 s, and for an error 1.5 s.
Runs that began in the first two minutes, including those twelve, had a Rust agent that was built three hours before the server.

| failed | route | exit | what happened | stall |
| --- | --- | --: | --- | --: |
| `failed_jobs_outlive_their_retention` | standalone | **1** | one read of a failed job got `no_quorum` | 1.0 s |
| `jobs_crash_their_workers` | both | 2 | 70 and 352 keys were not read back from everywhere in 15 s | 2.5, 6.7 s |
| `chains_of_retries` | standalone | 2 | 131 keys likewise | 3.8 s |
| `keys_that_only_look_timed` | both | 3 | saves took up to 11.7 and 6.4 s | 4.1, 2.3 s |
| `workers_nap_through_elections` | both | 3 | work took up to 7.0 and 7.4 s to end, and one save just over 5 s | 1.5, 1.1 s |
| `worker_dies_as_followers_fail_in_turn` | both | 3 | work took up to 6.3 and 6.2 s to end, and one lease 15.5 s | 1.1, 1.0 s |

- **The exit with 1 was no wrong answer.** The replica's log shows that it was out of touch for that moment, and the other two then said `failed`. The incident reads once, and counts a refusal as a breach of safety. That is unchanged.
- **Our mistake.** This kernel shares the processors equally among sessions, so twelve incidents from one command got one share between them. In the four failed records that we examined for it, the recorder at times waited for a core 99% of the time.
  All ten failures came from that command. We let its running incidents end, and started each of the rest with `setsid`.
- To test that cause, we ran each of the ten once more in that way, with the same seed, at a load average of 116 to 251. All exited with 0, with stalls of at most 0.25 s and saves within 0.34 s. The failures above stand.

## Scenarios

| scenario | route | seed | load average | exit | final reads | forgeries caught | what failed |
| --- | --- | --: | --- | --: | --: | --: | --- |
| `members` | embedded | 7404 | 95 to 382 | 0 | 347,825 | 50 of 50 | |
| `restore` | embedded | 7403 | 194 to 240 | 0 | 202,680 | 46 of 46 | |
| `overload` | standalone | 7403 | 116 to 252 | 0 | 315,270 | 49 of 49 | |
| `upgrade` | embedded | 7403 | 99 to 192 | 0 | 316,155 | 49 of 49 | |
| `crowd` | standalone | 7402 | 110 to 382 | 3 | 638,400 | 59 of 59 | At all five gateways, most calls took over 1 s or failed. 110 of 1,619 errors were late, taking up to 7.9 s. Most streams stayed with a minority for over 5 s, both times |
| `crowd` | standalone | 7402 | 122 to 252 | 2 | 685,315 | 60 of 60 | Most calls likewise. 6 of 2,079 errors were late, taking up to 3.5 s. One gateway's queue never overflowed, so the shortage was milder than planned |

We ran `crowd` again because the load had fallen, but it rose at once. The worst recorder waited for a core 86% and 76% of the time, and the median call grew with the recorders' stalls, from 0.9 s to 4.4 s.
Starvation may not be the whole cause: that 0.9 s came while the recorders' usual stall was 0.11 s. Only a run on an idle machine can tell.

## Changes to the check

Nobody but their author has reviewed these.

- **An attempt beyond `max_attempts`** on a probe is now excused by its session, and not by time. The session must have ended, the attempt must not have been settled, and the session must have been given no token from the next attempt's on.
  In the record of `members`, 2,850 attempts on probes were followed by another. The old rule would excuse 373 of them, and the new one 106, all among those 373.
  The old rule judged all five cases in `test_excuses.py` wrongly: four forged breaches passed, and a worker that heard of its loss 16 s late failed. Other workers record no sessions, and are still judged by time.
  Records from before this change lack the sessions, and need the earlier checker.
- **A batch's bad call** may be `outcome_unknown` only if a node was killed during that batch. Twelve more batches are sent with no fault, and a forgery puts one of those calls in doubt.
  It is a timing check, since an SDK also loses its tries when it leaves a starved gateway. Any other code but `invalid` is still a breach of safety.
- **`expired_keys_leave_the_disk`** is new, for [a gap that a removed test left](../reviews/tests-removed-with-the-key-store.md). It exited with 0 by each route, and again by the standalone one once it had been made to repeat a read that is refused.
  With the retention changed to 5,000 s, so that nothing is deleted, it exited with 1 as it should.
