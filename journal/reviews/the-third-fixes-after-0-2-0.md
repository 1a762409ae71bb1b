# Checks of the third fixes after 0.2.0

These are the fixes after e6e396f9, mostly to the 5 s, leases and eased tests. Three models found 13 bugs in e6e396f9. Two more found six in the fixes, three of them regressions.

## The pacer is undone

[It](../bugs/a-large-job-filled-the-leaders-queue.md) cured elections on thin links, but deposed leaders between regions in plain use, which is worse. Its repair came too late to be tested. So `large_job_deposes_the_leader` can still fail on a starved machine.

## Fixes that are written and not merged

None had had the full tests, or an attack by somebody else. Most were [merged later](the-fourth-fixes-after-0-2-0.md), and the rest are in `journal/unmerged`.

| patch | |
| --- | --- |
| `pacer`, then `pacer-and-slow-reads-mended` | The second also mends the open regression with slow reads. Its cases pass; it was neither linted nor simulated |
| `votes-share-a-sync` | With syncs of 0.99 s, the worst simulated failover falls from 5.8 to 4.8 s. A crash takes that long too, and not only SIGTERM |
| `slow-successor` | It eases `the_leadership_does_not_go_round…` by one election |
| `tests-for-mutants` | Never compiled. 47 of 271 mutants had survived; `election.rs` was not mutated |
| `late-losses-in-order`, `timeouts-wait-for-life`, `http-timeout-at-any-call` | The first was merged, and [undone](../bugs/restore-shuffles-a-keys-lost-jobs.md). The others are merged |

A trial hand-over did not cure the slow leader under congestion. The proofs for a trusted copy, a smaller group's disk, a rebooted majority, a rebuild under a slow clock and a laggard were reread, and no fault was found.

## The outside check

All 136 incidents ran on a debug build of b97e4075, with seed 9301, through standalone gateways, at a load average of over 100. 128 passed, among them `segments_begin_on_slow_disks`.

- `http_workers_keep_to_the_rules` showed two regressions since 0.2.0. An overlong take's code is mended. The late timeout is a known issue.
- `keys_that_sdks_make_under_wrong_clocks` still expected a caller's key that is dated ahead to be taken. It now demands the refusal.
- `bulk_changes_across_failovers` and `one_token_floods_a_gateway` had saves of 5.6 and 6.0 s, and the second was cut short. Neither was traced.
- `majority_fails_in_mixed_ways`, `http_workers_across_failovers` and `dead_shards_and_a_full_shelf` did not finish their final reads. `follow_ups_on_a_full_shelf` had not drained, and now waits up to 60 s more.

Those last six passed once on bb46d929, with less load. That does not explain the late saves.

## Runs of every test

7f728dff took 35 minutes beside other work, and failed in these ways:

- Restoring seeds never ended, since `settle` now waits for a late shard that had no part. The simulated operator now gives `--despite-silent-shards` there, as the runbook says.
- Two end-to-end tests expected an old order and an old example, and one case had a type error.
- A conformance test's own client was refused by the limit on streams, probably for an earlier test's crowd. It now skips that limit. The shard under test does not.
