# Tests that were eased, or checked nothing

Checked by a model that wrote none of the easings. It wrote the replacements, and nobody else has reviewed those. "Fails" means that a run was seen to, with the fix taken out or a bug planted. Other verdicts are from reading.

## Up to 0.2.0

| what was eased | verdict |
| --- | --- |
| 65d9a08d, 827fa042: keys from fast clocks had to be refused only while closed | **Mended already.** `clients_with_wrong_clocks` resends every key after `reopen` too. A lost cluster's fast clocks have their marked test and known issue again |
| 65d9a08d, a3ed7ca6, 39ebe649: four bugs became limits | **Mended already.** Each is a known issue with a marked test |
| 7a80cba1: a delayed job's second run had no test | **Marked now:** `known_issue_a_backup_whose_every_clock_was_fast…` |
| 99690552, d3d37e8a, e111e144: the limits were widened to cover findings | **Mended already.** The first timed key, the backup with one clock and the completion while closed are fixed. The rest is a known issue |
| f7b732f0: `verify` could pass an increment alone | **Mended already.** The incident demands a refusal |
| ad5fa12c: `crowd_at_the_limit` demands a shortage at the arrival and in faults, and not throughout | **Looser, and kept.** It is a check that the fault bit, and no promise's check changed. A limit that works leaves packets to spare in calm, so the old demand contradicted the scenario. Each new demand has a forgery. The run is still marked as failing |
| f89d8862: no longer 100 attempts completed while closed | **Demand restored.** It had fallen to 2 in 300 seeds, since workers threw their answers away. The referee now judges those: 581 in 400 seeds |
| 2388b38e, eba597bd: a simulated client gives up on a full queue | **Sound.** The simulated operator waits for the clients, who waited for the reopening. It gives up only at a run's end, on that very refusal, for a queue with nothing but held jobs |
| 15c020d3: four lab runs take two turns | **Sound.** It changes how many runs share the machine, and no limit, load or seed |
| a3ed7ca6: `disks_from_before_a_newcomer_came…` cuts the voter off later | **Cannot be put back.** With that voter away the group stops at four, which may lose only one disk. A roll call that skips members with no vote fails three other scenarios |
| aaea6daa: no paused leader during a first `add` | **Demand restored,** as far as the design allows: the `add` must succeed once the leader wakes. It passed one run |
| 82876960: a free attempt for each worker that may have been lost | **Looser for SDK workers,** which are judged by the time. Probes are judged by their sessions, and the simulator's referee of attempts has the exact rule |
| da196816: `steady_load` was removed | **Replaced** for the part that nothing covered: `the_disk_stays_level_with_keys_that_finish_late…`, with the old bound. It fails if expiry lags. It runs on one archive, and not the whole store |
| no slow reads of the log in the seeds; the 2 s without gateways | **Still eased.** Each hid a bug that is a known issue with a marked test: a laggard in the majority, and a congested replica that ignores dials |
| 9e44e1f9: a job whose transaction was never read back | **As strict.** "not read back from every replica and shard" fails that run |
| 9e44e1f9: keys are dated as they are sent; claims are repeated at a `Welcome`; only a commit is awaited | **As strict.** Every wanted answer is the same |
| 9e44e1f9: three tries at a request that is too long | **As strict.** It repeats only `outcome_unknown`, which is allowed under faults, and the last answer must be the wanted one |
| 9de21aaf: the impostor names its claim | **Stricter.** The shard had ignored it, which tested no fence |
| b2d6aa70: every attempt that was running in a backup counts | **Sound.** It applies the documented rule to all jobs, and so tightens "must run no more" too |
| d7b6cc6c, b181c83b | **Sound.** Each removes a race in the set-up, and keeps its assertions |
| 32f40465: the mark of `lossy-leader` was removed | **Thin evidence,** but the run is now held to its limits, which is stricter. It was not run again |

## Since 0.2.0

| test | now |
| --- | --- |
| the referee excused `conflict` for keys that an SDK made | It does not, and a planted bug shows that |
| it believed `awaits_verdict` | It works out which jobs a doubt may complete, both ways. It fails if none is held |
| it believed `schedule.earlier` | While the clocks are right it keeps its own record of edits, and looks for missed ticks across them. It fails if an edit drops due ticks (in about one seed of 45), or if old times outlast one |
| `any_log_can_be_restored…` | A job succeeds just if a committed doubt names its attempt. It fails if none is held |
| takes, blame, clocks and timetables ran only at version 6 | Those that 0.2.0 had run at version 5 too, and pass |
| `current_disks_are_taken_for_old_ones` | It also keeps the witnesses: the cluster must refuse, and have the work after `trust-disk` |
| the drill's test | Each answer before the failure is checked not to be the drill's |
| `many_limited_queues_stall_commits` | It compares the applying thread's processor time for an entry: 0.5 ms with the fix, and 39 to 84 without, in four runs each. `queues_that_yield_do_not_each_walk…` counts steps, and fails with 10,801 |
| `early_claims_flood_the_log` | It waits for jobs and not seconds, and pauses twice: 4 entries a job with the fix, and 248 to 277 without, in four runs each. Slow commits would still hide the flood, so `offers_lose_the_lead…` is the guard |
| `retiring_a_ca_cuts_a_gateway_off` | A slow call excuses a refusal only if a sleeping thread saw the machine stall too |
| `test_it_soon_leaves_a_gateway…`, `a_call_whose_look_ups…` | **Unchanged,** and looser for [the reasons given](tests-made-independent-of-speed.md) |
| a known issue may say that no test shows it | **Unchanged** |

## Checks that were missing

| check | fails |
| --- | --- |
| a cluster that 0.1.0 restored, with a revoked token (`fixtures/test_old_restore.py`) | without `import_restoration`, and if revocations are dropped |
| a saved schedule, limit or removal is not answered `recovering` | with that code |
| the command sends its clock with a backup | `survivors_backup_loses_delayed_jobs` does without it, so nothing was added |
| takes that close | if nobody vouches for a claim |
| late and overlapping copies of a bulk cancellation | if the end of a change is ignored |
| a leader that receives no large frame | without the probes |
| disks that fill | if a snapshot that did not fit passes for saved, but only at the 142nd seed |
| syncs of 0.99 s | on a graceful stop, which [is a bug](../bugs/stopping-a-leader-on-slow-disks.md) |
| a removal and a restore in one seed | on [a bug](../bugs/a-lagging-replica-called-a-reopened-cluster-closed.md) |
| lasting witnesses | not seen to |

Since `settle` counts shards (1474d9e1), four seeds of 800 never ended. The simulated operator now gives `--despite-silent-shards` where the runbook says to: once all have reported, if one that joined after the backup has no part.

The simulator still has no two lineages at once, and has its own repair loop. A bulk call's cut-off and the accounts of room on disks are drawn in the server's tasks, which it does not run, so only tests on real processes cover them.
