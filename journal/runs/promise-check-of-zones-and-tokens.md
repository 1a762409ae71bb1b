# The outside check on zones, tokens, missed ticks and a full shelf

The seeds were named before any run: **8001** for the scenarios, **8002** for the older incidents, **8003** for the new incidents while they were being written, **8004** for them once finished, and **8005** for the crowds.
All runs used 5dec2d82's release build, on eight cores of a machine that was shared with compilers, at a load average of 24 to 239.

**No run found lost work, a second effect or a wrong outcome,** and every forgery was caught. **One queue can get every other refused,** which is a bug, and no effect of the busy machine.

## One queue's running jobs fill memory

While a deep shelf drains, a 2 kB job on a served and all but empty queue gets `overloaded`. The text says that this queue "has used its share of --backlog-mib", which is untrue.
The documents give one queue half of that memory. It seems that jobs which are read back and started are not held to that half.

We first saw only saves of over 6 s, which looked like starvation. But elections took under 0.1 s, and in those seconds transactions were saved within 0.9 s: only jobs waited.
An SDK's retries hide the refusals, so we added single tries over HTTP.

| run | route | seed | exit | single tries refused | longest wait of an SDK |
| --- | --- | --: | --: | --- | --: |
| `the_shelf_fills`, first draft | standalone | 8003 | 1 | none were made | over 6 s |
| `the_shelf_fills` | standalone | 8003 | 3 | 46 of 556 | 8.55 s |
| `the_shelf_fills` | standalone | 8004 | 3 | 43 of 509 | 2.74 s |
| `the_shelf_fills` | embedded | 8004 | 3 | 2 of 461 | 0.38 s |
| an experiment, with no fault and the default `backlog-mib` and `shelf-gib` | embedded | 8003 | 3 | 127 of 443, over 22 s | 17 calls failed, after up to 19.8 s |
| `a_deep_queue_gets_many_workers` | standalone | 8004 | 3 | 25 of 82 | 2.90 s |
| `a_deep_queue_gets_many_workers` | embedded | 8004 | 3 | 29 of 87 | 4.22 s |

The experiment had 1,300 jobs of 0.5 MiB on one queue, and 75 workers with 16 slots each. The refusals ended as soon as the handlers were let go. `a_deep_queue_gets_many_workers` is its small form.
The rest of `the_shelf_fills` held. In its first run one queue got 510.5 MiB of 1,024, and no more from three new leaders. Two got 767 between them, and the disk came back.

## The other incidents

| | seed | route | runs | exited with 0 |
| --- | --: | --- | --: | --: |
| both of `zones.py`, `one_token_floods_a_gateway` and `ticks_are_missed_in_outages` | 8003 | standalone | 4 | 4 |
| `tokens_keep_to_their_queues` | 8003 | standalone, and then both | 3 | 2 |
| those five | 8004 | both | 10 | 10 |
| `combined.py`, `power.py`, `shelves.py`, `limits.py`, `bulk.py`, `stuck.py`, `batches.py`, the older two of `schedules.py`, and `tokens_are_revoked` | 8002 | both | 44 | 44 |
| `upgrades.py`, with 1ceb87d's three SDKs | 8002 | one each | 4 | 4 |

The remaining incidents were not run. Two first drafts exited with 1, by faults of our own:

- `tokens_keep_to_their_queues` listed jobs with a client's token, which may not list. That cut it short, and left jobs unfinished.
- `the_shelf_fills` looked for the queue's name in a refusal's `message`, and not in its `detail`.

After its first run, in which the modest token made only 73 calls, `one_token_floods_a_gateway` was given more of them.

## Scenarios

The seed was 8001, or 8005 for the crowds. Each run but `fences` made 221,615 to 719,120 final reads. None was repeated. These are the exit codes:

| | standalone | embedded | what failed |
| --- | --: | --: | --- |
| `fences`, `faults` | 0 | 0 | |
| `restore` | **3** | 0 | 42 of 1,457 errors were late, taking up to 3.09 s |
| `overload` | 0 | **3** | 12 of 1,549, taking up to 2.56 s |
| `members` | **3** | 0 | 57 of 2,639 answers in outages were late. Three of them were saves, after up to 7.61 s |
| `upgrade` | | 0 | |
| `crowd` | **3** | | Most calls took over 1 s, 70 of 1,308 errors took up to 10.69 s, streams once stayed with a minority, and once nothing of the crowd's was saved for 6.78 s |
| `crowd_at_the_limit` | | **2** | 726 too many were let in, all 11 refusals were late, and 339 newcomers got no verdict. Most calls took over 1 s, 24 of 1,456 errors were late, and streams stayed with a minority |

In the failed runs the worst recorder waited for a core 76% to 92% of the time. In `restore` and `overload`, each late error is within 2 s once the longest stall of its own recorder around that call is taken off.
In `members` that holds for only 43 of the 57. All began within two seconds, on two recorders that then stalled again and again, while three others got 1,314 errors, each within 1 s. So starvation is likely, but only an idle machine can tell.

## Changes to the check

Nobody but their author has reviewed these. Both only add ways to fail.

- The crowd ignored a refusal of any code that raced its first welcome. It now ignores only `too_large`. `test_member.py` fails on the old rule.
- `crowd_at_the_limit` must show the same shortage of packets as `crowd`. A replica counts as crowded there with 124 streams and not 256, in proportion to the limit. That was chosen before the run, and held in it.
  But 1,750 streams were in, and only 57% to 64% as many waits were counted as packets, where half are needed. Once the limit holds, `--packets` may have to be lower.

We read a few lines of the server's source, for the text of the refusal, after the checks that show the bug had been written.
