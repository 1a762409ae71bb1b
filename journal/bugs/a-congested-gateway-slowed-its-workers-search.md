# A congested gateway slowed its workers' search

Left open by the model that fixed [the shared search](a-caller-that-alone-can-reach-a-gateway.md).

**How it showed.** In the simulator, a worker on a congested gateway that could not serve had not found another, which only it could reach, within its lease.

**Cause.** Such a gateway told no stream which addresses the crowd could not reach.

**Fix.** It tells its shards and workers. They try only those addresses. Searching at full pace was not built: each would dial every gateway, which is what [filled an outage](dials-fill-an-outage.md).

**Cost.** In a congested outage, each shard and worker dials each dead address every 1.5 s.

**Left.** Clients are [still slowed](../../docs/known-issues/shared-search-misses-a-gateway.md), and so is a worker that arrived during the outage, since it has claimed nothing there.

**Test.** `a_worker_on_a_congested_gateway_finds_one_that_it_alone_can_reach_within_a_lease`.
