# An attack on the last fixes after 0.2.0

A model tested ec6eef65 for 20 minutes, and had its binary for about seven of them. Each run was made once, but for the find's.
It found one bug: [a step of the cluster's clock lets a worker replace its successor](../bugs/clock-step-lets-a-worker-replace-its-successor.md).

| commit | checked by | result |
| --- | --- | --- |
| 083769ea | new runs | Two replicas of three could not read their index, pages, snapshot, generations, log or witness for one start, by `strace`. All then served every job. So they did after errors in the index, pages or log while running, although errors in the whole log stopped both. A leader drops old log that it cannot read. A spare replica is rebuilt over TLS in 3 s |
| 35bb1df3 | reading, and its two cases | They pass |
| 62d19b78 | a new run; drills only read | A lost key stays refused in a batch, as a retry's `new_key`, after every replica restarts with no gateway, and after a second restore. This command and 0.2.0's retry after `reopen` |
| e57b6380 | a new run | Partial backups and increments exit with 1, fail `verify`, and cannot be continued |
| a4029b5d | a new run | The command lists, retries and dismisses past a lost page, and its bulk changes end with an error |
| a4113027 | a new run; read in part | 525 jobs on four limited queues, with 16 HTTP workers, while leaders were killed, paused and cut off. All ended, with the right results, within the limits. The charge for parts was not run |
| ca633aa1 | new runs | The bug above. The later worker keeps its name through a kill or pause of the whole group |
| e0303543, 9d46f55b, 88f1fe58, d579dc54 | reading, and one existing case each | They pass |
| fde44c75 | only read | |

No replica of 0.2.0 ran in a group with this build.

## Changed tests

- `damaged_page_stops_the_lists_of_failed_jobs` is looser in time and stricter in all else. It fails on a build from before its fix. The list came within 0.4 s, so 3 s would do.
- `test_what_is_held_is_listed_and_outlasts_a_restore` was only read. It is as strict: it still demands the exact set of doubts, and the same balances.
- `dead_workers_fast_clock_stops_its_successor` still fails on a build from before its fix, and gains a slow successor. It no longer covers a worker that dies within a second of its session's start.
- `rebuild_needs_room_for_a_second_copy` and `returning_replica_needs_room_for_two_shelves` fail on a build from before these fixes, and pass now. The adapted scripts themselves were not seen.

## Leads

- In a run, a newcomer whose `--peers` named only itself still waited after 9 s with an unreadable log, although the others served. The guide states the condition, but the error says only that it waits until "the other replicas serve without it". A founder whose peers have all been replaced should be the same.
- In a run, before `reopen`, a retry under an `Idempotency-Key` made after the restore was refused as "dated before the cluster was restored", with the advice to use a new key. By reading, a bulk cancellation is refused so too.
- In a run, `gavel job retry --dry-run` past a lost page gave no count. The real retry changed every job that it could read, and exited with 7 and "repeat the call for the rest".
- By reading, a replica that started as spare keeps a log folder that garbles bad sectors. No later read through it was found.
- `ruff check` fails on the first line of `regressions/cases/many_uploads_cost_no_lease.py`.
