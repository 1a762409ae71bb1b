# The last check of 0.4.0

It was run by somebody who wrote none of the product. Results are as they came. **No run lost work, or gave a wrong answer.** Limits of time did break.

Every run had a `dist` build of b6d6714a. Up to bd8e11ff, the server and the Rust, Go and Python SDKs changed only in comments and in one message's link. The Java and TypeScript SDKs had fixes, and were run again.
The seeds were named before any run: 2,000 of each of the simulator's ten ranges, from N,550,000,000, and 7404 for the outside check.

## Seeds

**19,996 of 20,000 passed.** All four failures are the simulator's own, and none has been mended or marked.

| seed | what failed | why |
| --- | --- | --- |
| 7550000141 | a job with two attempts was started a third time | Its first was lost among three, which is free, and the backup has it so. The worker then returned, and that attempt ended as unknown. The restore rightly forgot that, and the referee did not: `note_restore` takes back only attempts that run in the backup. Prints in a copy showed this |
| 4550001005, 6550001551, 6550001645 | a repeated take did not get "the same attempt" | The job, attempt, token and payload were the same. Only `Dispatch.number` differed, which counts within a session, and which a worker over HTTP does not use. It fell to 1, as when an attempt stands again in a new session. That cause is an inference |

The range from 2,000,000,000 was stopped once, with no failure so far, and begun again in pieces of 200.

## The outside check

The runs shared the machine with each other, with every test, and with stress runs of those. The load average was 50 to 660 on 32 cores. **No scenario ran on a quiet machine.**

**145 incidents passed by both routes,** as did `fences`. `sdks_meet_the_limit` was not run, and the other four are under [Upgrades](#upgrades).

| scenario | embedded | standalone |
| --- | --- | --- |
| `faults` | passed | **28 of 11,881 refusals were late,** by up to 0.66 s. Again: **237 of 12,414,** by up to 4.1 s |
| `members` | **failed,** as below. Mended, it passed | **failed** likewise. Mended, **5 of 3,692 refusals were late,** by up to 0.14 s. Again: **77 of 3,793,** by up to 4.8 s |
| `restore`, `overload` | passed | passed |
| `upgrade`, from 0.3.0 | passed | **155 of 2,798 refusals were late,** by up to 5.8 s. Again: **366 of 1,771,** by up to 4.7 s, and **a lease's trial failed,** as below |
| `rolling`, to the stand-in for the next release | passed | passed |
| `rolling`, from 0.3.0 | **4 of 15 stops took over 5 s.** The three that it printed exited with 0, within 5.7 s | passed |

In each late run the worst recorder waited for a core 65 to 87% of the time, and once stalled for 3.2 to 7.8 s. So starvation is the likely cause, but that was not shown: the second runs, which were meant for a quieter machine, met one as busy.
But for the first two runs of `members`, the longest gap in service was 1.02 s.

**`members` was out of date.** It replaces a dead replica and then adds one, which from cluster version 7 needs `--removed-disks-erased`. The `add` was refused as documented, and the check went on as if it had five members.
So it reported that the stranger's digest differed, that it could not read the keys back, that 643 and 723 jobs had an effect and no final read, and that killing two of what were four stopped writes for 6 s.
It now erases that disk, and gives the flag. No limit or assertion changed, as a second reader agreed.

**The lease's trial** ran on 0.3.0's servers, two minutes before the upgrade. It found that a worker which only pings had kept its session. The leader logged that lease's end 15 ms before the trial noted its verdict, and 1.4 s after the first of the six.

### Upgrades

These incidents were written for 0.1.0, and had not run since 0.2.0. Three were run from 0.3.0, through embedded gateways, and **all three failed.**

- `upgrade_of_three_after_a_kill` and `old_backup_is_restored_by_the_new_release` wanted two jobs under a UUID's two spellings. 0.3.0 rightly refused the second, before any upgrade. After any release but 0.1.0 they now use two spellings of an untimed key, with the same assertions, as a second reader agreed.
  They and `upgrade_of_five_after_a_reboot` then passed by both routes, with 0.3.0's three SDKs.
- `copy_from_a_smaller_group` needs a group of one to grow, which only 0.1.0 allows. That release's shards are now refused, so it cannot run on any.

### Java and TypeScript

A copy of the check, which was not kept, gave Go's client and worker to Java, and Python's to TypeScript. Each incident ran by one route. No safety check failed.

| SDKs of | incidents | result |
| --- | --: | --- |
| b6d6714a | 16, about attempts, failovers, links, restores and tokens | all passed |
| 09079879, after their last fixes | the 12 of "After a last fix", and 6 about failovers, links, restores and tokens | 15 passed |

- `completions_outlast_an_outage` and `tokens_are_revoked` were **late:** the Java client's first calls took up to 7.1 and 5.1 s, before any fault, at load averages of 600 and 330. The first was run again, and passed.
- `cancellations_follow_retries` gave **no result.** It pauses a queue, which Java's SDK does not offer.

Nothing here ran MySQL, Java's branches or a standby's restore.

## A revoked token asks for a backup

The last fix before this check had not been tried by anybody else. In a group of three, a `backup` token and an admin's were revoked, and every replica was killed. One then started alone, twice, and the others returned. A standby held the first token throughout.

| the replica's disk | a revoked token | an older, good token | a new token |
| --- | --- | --- | --- |
| old; or old, beside a second old one | never got a backup, nor did the standby | `recovering`, until the others returned | got one, which said that it had no majority |
| empty | likewise | likewise | `recovering`: it holds nothing |
| old, with no witness, as after a reboot | **got the old disk's backup,** until the others were heard. The guide to security says so: it cannot know that it is old | got one | got one |

A trial with a lasting witness gave no result, since its two files shared a device.

It found a small bug, which e7d93255 has since fixed, in code that 0.3.0 has too. Once the replica knows of the revocation, `gavel cluster backup --replica r1` says that no replica of that name answers, and exits with 4. It should say `unauthenticated`, and exit with 9. `replica_named` drops the refusal.

## Full size

`scripts/full-size-faults` ran once, and **exited with 1.** Nothing else ran on the machine, but its host withheld cores in most seconds, so the times say little about the release. They do not rule out a regression either: 0.3.0 was not run beside it. [A later comparison](../bugs/a-starved-gateway-sends-its-streams-away.md#at-full-size-it-looks-like-a-regression) found a likely one in `tallowbrook-outage`, and none in `lossy-leader`.
None of the lab's eight runs lost work or gave a wrong answer.

| scenario | cores stolen: mean, most | result |
| --- | --: | --- |
| `leader-stall` | 0.2, 1.0 | passed, with 12,640 decisions undelivered |
| `orphan-suffix` | 1.1, 3.3 | passed, with 20,003 orphans |
| `retry-storm` | 1.8, 6.5 | failed as marked: the p99 before the faults was 136 ms, against 100. Once service had resumed, answers paused for 80 ms, against 99 |
| `slow-link` | 5.1, 12.7 | failed as marked, but by far more than before: a slow follower made the p99 7 times as long, and a slow leader 76 times, against 1.5 |
| `lossy-leader` | 1.3, 4.9 | **failed, and has no mark:** the p99 before the fault was 276 ms, against 100. The host took most in those seconds. In the fault it was 68 ms |
| `tallowbrook-outage` | 7.8, 10.4 | **failed in another way:** 10 reconnects, against none, and a p99 before the fault of 811 ms, against 100. An error waited 8.0 s, as marked. The cluster carried 39,000 of 45,000 a second |
| `tallowbrook-wide` | 3.0, 7.1 | **failed in another way:** every probe failed for 5.8 s, from 7 s after a gateway was killed, which breaks the promise of 5 s. The worst second's p99 was 29 s, as marked. It was 17 s before any fault. This was not traced |
| `one-token-floods` | 2.8, 6.8 | failed as marked: the others' p99 was 15 times as long, against 2 |
| `crowd`, standalone | | **failed in another way:** one job of 61,000 never finished, as below. Every limit of time held |
| `crowd`, embedded | | **failed in another way:** likewise one job. It also failed on timing, as marked, but nothing was saved for 16.3 s after the leader was killed, against 6.3 s after another fault on 0.3.0 |
| `crowd_at_the_limit` | | **no result,** as on 0.3.0: the check's PostgreSQL exited in the set-up. Its socket's path would have had about 111 bytes, and 107 are allowed, which is the likely cause |

**The unfinished jobs.** Each was still `running` its second attempt at the final read, which the check counts as a broken safety promise. In the standalone run that was the job's last attempt, and had begun just as many of the crowd's workers fell silent, about a minute before the read.
From cluster version 7 such an attempt waits 2 minutes for its worker, and the check's end does not allow for that. This is an inference: no log names that worker, and the embedded run's record was not kept. Neither job was seen to finish.

The standalone crowd then ran once more, with the check's wait raised from 60 to 200 s for that run only. **Every job finished, and the cluster came to rest 127 s after the load ended,** which fits the 2 minutes. No safety check failed. Builds and other clusters shared the machine, and two limits of time broke: 13 of 2,352 refusals were late, and most of one gateway's streams were slow to leave. The check's wait is unchanged, so `crowd` can fail this way again.
