# An upload over a gateway's thin link costs its workers their leases

Found by a model testing the fixes to gateways and clients.

**How it shows.** Workers' heartbeats wait behind callers' payloads on the way from a standalone gateway to its replica. One job of 1 MB at 2 Mbit/s, or a batch of twenty at 10 Mbit/s, ends a healthy worker's lease, and its `at_most_once` job is `lost`.

**Promise.** A payload of up to 1 MiB costs no worker its lease, and [a full network costs healthy workers no jobs](../../docs/guarantees.md#jobs-have-one-recorded-outcome).

**Cause.** By reading: the replica tells the gateway that parts of its frame arrive, so the gateway stays, but tells nothing to those who judge leases (`crates/server/src/api/link.rs:203`). The gateway also adds a frame every 250 ms with no acknowledgement (`crates/gateway/src/link.rs:240`), which may carry more payloads.

**Control.** The same job the other way costs no lease. With the one job at 2 Mbit/s, release 0.2.0 and the build before 0505bbc9 kept the lease, although the job never got through. With the batch, that build lost the lease too.

**Fix.** [The replica counts such a gateway as congested](a-gateway-took-large-frames-for-silence.md), which also gives the cost. That was made while this was being found, and needed nothing more.

**Test.** `upload_on_a_thin_link_costs_another_workers_lease`, and `many_uploads_cost_no_lease`.
