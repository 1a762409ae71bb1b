# A worker that has never reached the cluster can stop its successor

Found by a model testing the SDKs.

**How it shows.** `gavel worker --name packer` starts behind a cut. Two seconds later its replacement starts, and takes an at-most-once job. When the cut heals, the replacement is stopped, and the job is `lost`.

**Promise.** [Python](../../docs/guides/python.md#errors): a worker is stopped when a *later* process has taken its name. A worker whose lease had run out, and [a PostgreSQL adapter](cut-off-adapter-displaces-its-replacement.md), did the same, and have been fixed.

**Cause.** A claimant yields only if it has had a session that is older than the holder's (`Claimant::refused` in `crates/sdk/src/participant.rs`; by reading, also `sdk/go/internal/session/session.go:81` and `sdk/python/src/gavel/worker/_docket.py:44`). A claim does not say how long its process has run.

**Control.** A first worker that had a session before the cut stops, and the job goes on.

**Fix.** The high half of a worker's incarnation, which the state already keeps, is now its start, and a refusal as held gives the holder's. A claimant stops if that falls within its own life. So a new process, whose life is a moment, is kept out by no clock's error. Go's shards share that code. Nothing stored changes, so there is no gate.

Yielding to any session that began after the claimant's start would be wrong: after an outage the older process may reach the cluster first, and would stop its successor. An age in the claim would need no agreement of clocks, but a new command, new state and a field that 0.2.0 refuses.

**Cost.** Two processes of one name that start in the same tenth of a second now differ by 32 random bits, and not 64. If their machines' clocks differ by more than the time between their starts, or either has an older SDK, the later claim wins, as before.

**Tests.** `test_a_worker_that_never_had_a_session_leaves_its_name_to_a_later_one`, and `cut_off_worker_replaces_its_successor`.
