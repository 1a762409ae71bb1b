# A timeout charged a job for a crash that closed no stream

The model that [fixed this for streams that close](a-job-was-charged-for-its-neighbours-crash.md) left the rest as a known issue.

## How it showed

An HTTP worker died with two jobs. One's timeout came before its lease had lapsed, so it was charged, and failed.

## Cause

At the deadline, nothing tells a dead worker from a slow job.

## Fix

From cluster version 6, the attempt of an HTTP worker that has several jobs is only *overdue* at its deadline (`crates/state/src/takes/timeouts.rs`). The worker's next call about it gets the same refusal as before, and that charges the job. If no call comes, the worker is lost.
A worker with a stream is waited for once the log says that it has been missed.

## Streams

A stream's heartbeats are not in the log, so its worker is missed only after two, and a timeout in that time was still charged. Waiting that long at every deadline would tell every handler to stop late, and would take results that came after the timeout.
Refunding the charge later cannot help a last attempt, since a final state never changes. A neighbour's crash is not in this case, because that closes the stream.

A later fix split the stop from the charge (`crates/state/src/workers/timeouts.rs`). At the deadline the dispatch is revoked, and no result or completion is taken. The leader logs the worker's next heartbeat, and that, a report or a claim charges the job.
On an otherwise quiet worker, the slot and the retry now wait up to one heartbeat, 0.8 s by default. Tests: `a_timeout_just_after_a_machine_vanishes_charges_no_job`, which was marked, and the one after it.

That fix at first made an attempt overdue even if its worker had no stream, and so refused a result that was in time and had waited for a gateway. A model that attacked it found that: `gateway_restart_times_out_a_finished_job`. Such a worker is waited for, as before. Once it is back, the charge waits for its next heartbeat.
The same model found that a leader's stall passed for a heartbeat: `a_leaders_stall_is_no_sign_of_a_workers_life`.

## Cost

Such a timeout takes effect at the next heartbeat, and a minute late at most. A live worker that gives an attempt up in silence is taken to be lost, so its job starts again uncharged, until it runs alone.

## Tests

`a_timeout_before_a_dead_http_workers_lease_ends_charges_no_job` was the known issue's test. See also the two before it, and `a_timeout_waits_for_a_worker_that_has_been_missed`.
