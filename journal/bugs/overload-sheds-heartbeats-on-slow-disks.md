# An overload sheds heartbeats on slow disks

A model testing the core found this at a65b1ea3, on real processes with default settings. `regressions/run overload_sheds_heartbeats_on_slow_disks` shows it.

**How it shows.** Every sync takes 0.9 s, and one caller floods a gateway for 10 s. Thirty-one workers over HTTP have leases of 1 to 4 s, and repeat each heartbeat that is refused. In five rounds of six, from 4 to 27 of them lost their at-most-once jobs.
In one earlier run, so did nine of ten with the default lease. One of those had nine answers of 429 in a row.

**The promise.** [Slow commits](../../docs/guarantees.md#jobs-have-one-recorded-outcome) cost a healthy worker no job, and [in an overload](../../docs/guarantees.md#overload-is-refused-and-old-work-still-finishes) results are still taken, and old work finishes.

**Cause.** Heartbeats and endings have a line of their own in the gateway, but `admit_calls` (`crates/gateway/src/relay.rs:123`) takes from no line while submissions have used up the home's window. That opens only at a commit.
A line is shed once it has stood for `QUEUE_INTERVAL`, 0.5 s (`crates/gateway/src/admission.rs:266`), so with slower commits it is shed although it is within its share.
The leader's `Leases` knows nothing of that. A stream's heartbeats need no room in the window.

**Controls.** Six seconds of slow syncs before the flood end no attempt, and a worker with a stream to the same gateway keeps its job.

**Fix.** Two lanes have a reserve on each link, which they use while the window is full: 4 MiB for heartbeats and short endings, and 1 MiB for long endings and transactions that complete jobs.
They are apart so that a flood of results sheds no heartbeat. What is in a reserve does not count against the window, or such a flood would keep that shut to everything else.
Letting these calls wait unshed was rejected without a trial: a lease of 1 s would still run out, and errors would come later than 2 s.

**Elsewhere.** A replica refused heartbeats at the same bound as submissions, which callers that hang up can reach. It now refuses new work first, then endings, and heartbeats last.

**A wrong guess.** Congestion seemed not to lengthen these leases, since no gateway names them. It does: each heartbeat starts a new lease, which counts as unheard, and so as behind any congested gateway.
`congestion_at_any_gateway_stretches_an_attempts_lease` passed before any change. But, by reading, a gateway with fewer than seven SDK streams never calls itself congested, however many HTTP callers it has. That is unchanged, and untried.

**Cost.** Each gateway may have 5 MiB more unsaved, and a replica 16 MiB and an eighth more calls. Tokens share each reserve, so on slow disks a flood of heartbeats can still shed other heartbeats.

**Tests.** The case, `crates/gateway/src/relay/reserves.rs` and `a_replica_that_is_full_of_submissions_still_takes_heartbeats_and_completions` all failed before the fix.
