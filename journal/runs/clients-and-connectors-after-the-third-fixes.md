# The clients and connectors after the third fixes

A model tested a release build of a0f2cf02 with PostgreSQL 15, on three cores of a busy machine. All files were in memory.
The runs marked * used the build before those fixes.

## Found

| case | what goes wrong |
| --- | --- |
| `python_worker_with_eager_tasks_never_reports` | with `asyncio.eager_task_factory`, a job whose handler never waits stays running, and the worker cannot stop |
| `deferred_line_of_two_queues_crawls` | after a queue was full, an outbox's concurrency key that spans two queues is relayed at 15 to 80 rows a second, and not thousands. 0.2.0 does so too |
| `late_put_revives_a_deleted_schedule` | a held-up copy of a put is obeyed after 4,096 other puts, even if those changed nothing |
| `go_worker_crashes_on_a_nil_pointer_error` | one handler's error ends the worker, and a job beside it is `lost` |

The third repeats over HTTP while the first connection is open. With a gateway or its home paused instead, it showed in two of 14 tries over HTTP, and in none with an SDK.

## What held

The first three loads had three replicas, which were killed and paused. The first two also had two standalone gateways, cuts in one direction or both, and orderly stops.

| load | result |
| --- | --- |
| queues' limits, schedules, retries, cancellations, bulk changes, paged lists and `Finish`, from Python 3.10, 3.11 and 3.14, HTTP and the command: 61,615 checks in four runs, two of them * | no late copy undid a change, no refused call had an effect, every list was whole, and each job had one effect or none |
| 10,153 jobs for 305 Go, Python and command workers, which replaced each other under five names | the newest always stayed, and no at-most-once job started twice |
| 80,629 outbox rows, with three relays killed and paused, open `DELETE`s, deferred rows and crashes of PostgreSQL | each ran, in order. A run whose keys spanned queues had 41,294 rows left at its end, which led to the second find |
| 24,000 parts on one declared key, in the two modes | each was applied once, and other keys waited 0.17 s at most |

Each of these held once:

- An adapter and a relay under each of 36 unusual settings of PostgreSQL.*
- 42 odd keys through a job's whole life, in the path and in the query, at a replica and a gateway.
- Python workers under uvloop and under OpenTelemetry's instrumentation, and with the oldest gRPC and protobuf that are allowed.
- The Go shard's `Disk` against a map, through 3,315 writes with scans under way.

## Not judged

The 5 s and the 2 s. Secured clusters, restores, and HTTP workers under faults. The Rust SDK, except through the command. The guides as printed.

## Leads, all by reading

- A queue's changes have the same window of 4,096 as schedules, and no page states either.
- An adapter or a relay knows `pg_restore` by its `application_name`, which a URL or `PGAPPNAME` replaces. It may then install its tables under a load. One try of a relay beside `--jobs 2` did no harm.
- A Python worker never reports a job if the program's log record factory raises, or a `Snooze` has no `delay`.
- A Python handler that is a generator never runs, and its job succeeds with a dropped result.
