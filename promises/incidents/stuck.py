"""An operator aborts transactions and removes a shard, as the leader fails."""

import asyncio
import time

from ..record.load import Work
from . import follow_ups
from .follow_ups import LAST_VOTER, LATE
from .rig import failovers, queues
from .rig.cluster import Cluster
from .rig.load import SHARDS, Load
from .rig.queues import Json
from .rig.scene import NotAsPlanned, until


async def _abort(load: Load, work: Work) -> Json:
    began = time.time()
    answer = await queues.order(load, "abort_transaction", key=work.key)
    load.note_call("abort", work, "operator", "sdk", began, answer)
    found = [answer["state"], bool(answer.get("retryable"))]
    load.site.trial("operators", f"the abort of {work.key}", found, ["aborted", True], ["committed", False])
    return answer


async def aborts_race_votes(cluster: Cluster, load: Load) -> None:
    """One shard's votes are held up, and let through while the aborts are being sent."""
    await cluster.found(3)
    await load.start()
    await follow_ups.start_shards(cluster, load)
    states = set()

    async def abort_soon(work: Work) -> None:
        await asyncio.sleep(load.rng.expovariate(30))
        states.add((await _abort(load, work))["state"])

    async def race() -> None:
        works = [load.transaction_with_job([SHARDS[0], LATE])[0] for _ in range(30)]
        with cluster.paused(LATE):
            await asyncio.gather(*(queues.save(load, work) for work in works))
            cluster.site.trial("operators", "one that lacks a vote", (await _abort(load, works[0]))["state"], "aborted")
            aborts = asyncio.gather(*map(abort_soon, works[1:]))
            await asyncio.sleep(0.01)
        await aborts

    async with failovers.recurring(cluster):
        for _ in range(30):
            await race()
            await asyncio.sleep(0.1)
    if len(states) < 2:
        raise NotAsPlanned(f"every race ended as {states}")


async def a_shard_is_removed(cluster: Cluster, load: Load) -> None:
    """It has committed parts to apply and others to vote on. It comes back afterwards, and the replicas restart."""
    site, (*_, last) = cluster.site, await cluster.found(3)
    await load.start()
    await follow_ups.start_shards(cluster, load)
    workers = await queues.workers_for(load, "orphans")
    cluster[LATE].may_exit = True
    jobs = [load.job("orphans", declared=False) for _ in range(20)]
    committed = [load.transaction([LATE, LAST_VOTER], declared=False, jobs=[j.body | {"key": j.key}]) for j in jobs]
    undecided = [load.transaction([LATE, LAST_VOTER], declared=False, vote_timeout_ms=120_000) for _ in range(20)]

    def expect(what: str, got: object, wanted: object) -> None:
        site.trial("operators", what, got, wanted)

    async def look_at(work: Work) -> list[object]:
        await load.await_end(work)
        answer = await queues.over_http(load, "GET", f"/v1/transactions/{work.key}")
        stock = await cluster.client.look(LAST_VOTER, f"/stock/{work.key}")
        flags = [answer["applied"], answer.get("retryable"), answer["parts"][0].get("written_off")]
        return [answer["state"], *map(bool, flags), stock["count"], stock["reserved"]]

    async def expect_it_gone() -> None:
        for work in committed:
            expect(f"{work.key}, which had committed", await look_at(work), ["committed", False, False, True, 1, 0])
        for work in undecided:
            expect(f"{work.key}, which was undecided", await look_at(work), ["aborted", True, False, False, 0, 0])
        for job in jobs:
            found = [(await load.await_end(job)).get("state"), queues.starts_of(workers, job)]
            expect(f"the state and starts of {job.key}", found, ["lost", 0])
        answer = await load.call("submit", load.transaction([LATE], declared=False), deadline_s=3)
        expect("a new transaction is saved", answer["code"] == "ok", False)

    async with follow_ups.unapplied(cluster, load, committed, follow_ups.cut_off(cluster)):
        await asyncio.gather(*(queues.save(load, work) for work in undecided))
        refusal = await queues.try_order(load, "remove_shard", name=LATE)
        expect("it is removed without the word", bool(refusal.get("removed")), False)
        for harm in failovers.HARMS:
            [preview] = await failovers.amid(cluster, harm, queues.order(load, "preview_shard_removal", name=LATE))
            found = [preview["removed"], sorted(preview["parts"])]
            expect("the dry run", found, [False, sorted(work.key for work in committed)])
        for harm in load.rng.sample(failovers.HARMS, len(failovers.HARMS)):
            removal = queues.order(load, "remove_shard", name=LATE, write_off=preview["write_off"])
            expect("it is removed", (await failovers.amid(cluster, harm, removal))[0]["removed"], True)
        await expect_it_gone()
    await cluster[last].wipe()
    await cluster.start(last)
    await cluster.lead(last)
    await cluster.crash()
    await cluster.start(LATE)
    expect("its process is refused, and stops", await until(lambda: not cluster[LATE].running, 30), True)
    await expect_it_gone()


INCIDENTS = [aborts_race_votes, a_shard_is_removed]
