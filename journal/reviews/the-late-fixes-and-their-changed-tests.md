# The late fixes after 0.2.0, and the tests that changed with them

By a model that wrote none of the changes. It read up to 98640bef, and nothing later.

## The fixes were read, and not attacked

**No attack ran on a build with the fixes.** The tester started four runs at once in a new checkout, three collided while
installing the rig's Python tools, and its time was then over. Only the run on the build from before the fixes finished.
So these are leads, and the fixes still need a tester.

| commit | by reading |
| --- | --- |
| 0983c058, a0e394fa | **A likely regression.** A plain failure now waits up to 11 s for whatever passes for a filter. Before, `echo x \| sleep 100 & echo boom >&2; exit 1` with a timeout of 5 s ended `failed`, with `exit status: 1: boom` (run). Now it should time out, which would make an at-most-once job `lost`. A late writer can also push the reason out of the last 2 KiB. |
| d9523f93 | **Likely incomplete.** Votes stay charged for only four glances. If shards vote later, each second admits more, and all the details can come at once. Repeats, and calls that are refused later, seem to be charged too. |
| 9a2a5b55, 367e2a9e, 75df4b5c, bd21359b, 0419c6f7 | No lead. |

Seen once, before the fixes: `echo x | sleep 100 & echo boom` exits with 0, but with a timeout of 5 s it ran twice and
failed as timed out. The filters' 11 s count against the attempt's timeout, which that passage of `docs/reference/cli.md` does not say.

## Changed tests

All verdicts are from the diffs. None was run against a broken build.

### Looser

| test | how |
| --- | --- |
| `many_limited_queues_stall_commits` | A median save under 25 ms became the applying thread's processor time under 30 times the control's. The control has no bound now, and a stall in another thread passes. |
| conformance, `LEASE` from 2 s to 4 s | Forced by the new least lease. Waits that scale with it are as strict, but a pause in heartbeats of 2 to 4 s now passes. |
| `a_short_lease_runs_out_before_a_silent_gateway_is_left` | The search's bound went from 2 s to 3.2 s, and the mark went. It passes because short leases are refused. |
| `keys_that_sdks_make_under_wrong_clocks` | The background load no longer uses timed keys. It gains a check that one dated ahead is refused. |
| the simulator's `restore.rs` | A restore drops the operator's pending removal. No older seed has both, so this narrows only the new ones. |
| referee, `check_ending` | A stray's write-off passes if any lost key was listed, and not only its own. |
| referee, `check_atomic` | A removed shard may keep a prepared part. This and the last matter only with a removal and a restore, which no older seed has. |
| referee, schedules | Stricter across edits. But it forgets the latest ticks while a cluster is closed, and any spec since a tick may excuse it. |

### As strict, or stricter

| test | note |
| --- | --- |
| `early_claims_flood_the_log` | The same bound, with two pauses. 40 jobs are 8 s at the full rate, and longer only below it. |
| `current_disks_are_taken_for_old_ones`, `large_write_gets_a_late_error_on_a_thin_link`, five deleted marks | Stricter. |
| `weak_sector.py` | The same by default. |
| promises: `effects.py`, `test_list.py`, `group_changes_as_leaders_stall` | Stricter. |
| promises: `dead_shards_and_unserved_queues`, `follow_ups_on_a_full_queue` | They now run with no shelf, and each has a twin with a small one. The refusal must name the queue or shard. |
| promises: `every_disk_is_nearly_full`, `bulk_changes_across_failovers` | Only moved code. |
| `orphan_suffix_with_its_whole_burst` | The same load and limits, though it now has the machine to itself. |
| `a_worker_cannot_keep_a_dead_ones_lease_going`, `many_workers_lost_at_once_take_a_few_lines` | The default lease must still run out, and the checks are the same. |
| `the_database_alone_stops_an_adapter_that_the_cluster_still_trusts` | SQL stands in for the second adapter. The checks are the same. |
| `a_refused_row_is_marked_and_counted_and_blocks_no_other` | Still an exact order, which is now the fixed one. |
| the drill at a replica's address, `bad_server_settings_are_named`, the state's `properties.rs` | Stricter. |
| the state's `blame`, `clocks`, `takes`, `sessions` and `divergence`; the timetable's; the allowance's and look-ups' | Only set-up or types. |
| the torn persist record, the idle crowd behind a new gateway | Only the mark went. |
| a gateway that only greets | 2 s in place of 5, at many more moments. |
| conformance, a worker's name whatever the holder's clock says | It falsified the holder's clock, which claims no longer use. Its replacement is as exact, but checks the other direction: that the holder stays. |
| planted bugs | Two follow code that moved. |
| referees of reopening, verdicts, and the shelf | Stricter, stricter, and the same outside bulk changes. |
| the simulator's HTTP worker and operator | The worker abandons some takes, which a new referee judges. The operator removes shards in the same older seeds. |

Not read: the ends of the diffs of `promises/incidents/http_workers.py` and the simulator's `interventions.rs`, its `lib.rs`, and the body of `Log::raised`.
