"""Schedules that tick every second, or only while the cluster is down."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

from ..check.timing import REFUSE_S
from ..record.site import sleep_until
from .reopening import restore_closed
from .rig import failovers, queues
from .rig.cluster import Cluster
from .rig.load import Load
from .rig.scene import DAY_S, NotAsPlanned, need
from .rig.sdks import SDKS

QUEUE = "ticks"
# A tick that is overdue when its schedule is deleted gets no job, so the last few seconds are not owed.
CALM_S = 3
POLICIES, MISSED_AFTER_S = ("latest", "skip", "all"), 2


async def _put(load: Load, name: str, text: str = "", **options: str) -> None:
    job = {"queue": QUEUE, "payload": {"text": text}}
    sdk = name if name in SDKS else None
    await queues.order(load, "put_schedule", sdk, name=name, cron="* * * * * *", job=job, **options)


@asynccontextmanager
async def ticking(load: Load, name: str, text: str = "", **options: str) -> AsyncIterator[None]:
    began = time.time()
    await _put(load, name, text, **options)
    owed_from = time.time()
    yield
    owed = [owed_from, time.time() - CALM_S]
    await queues.order(load, "delete_schedule", name=name)
    load.site.note("schedule", name=name, began=began, owed=owed)


async def schedules_across_failovers(cluster: Cluster, load: Load) -> None:
    """Some are put again, replaced or deleted meanwhile. One leader's clock is a day fast, and all replicas crash."""
    *_, fast = await cluster.found(3)
    await load.start()
    await queues.workers_for(load, QUEUE)

    async def meddle() -> None:
        async with ticking(load, "fleeting"):
            await _put(load, load.rng.choice(SDKS))
            await _put(load, "replaced", load.new_key())
            await asyncio.sleep(load.rng.uniform(0, 0.6))
        await asyncio.sleep(load.rng.choice([0, 0, 1.5]))

    async with AsyncExitStack() as stack:
        for name in *SDKS, "replaced":
            await stack.enter_async_context(ticking(load, name))
        async with failovers.recurring(cluster):
            for _ in range(20):
                await meddle()
        await cluster.restart_with_clock(fast, DAY_S)
        await cluster.lead(fast)
        await asyncio.sleep(2)
        await cluster.crash()
        await asyncio.sleep(2 * CALM_S)
    await asyncio.sleep(2)


async def schedules_across_a_restore(cluster: Cluster, load: Load) -> None:
    """Some ticks ran after the backup, some fell while no replica ran, and some before the reopening."""
    await cluster.found(3)
    await load.start()
    await queues.workers_for(load, QUEUE)
    async with load.at_rest(), ticking(load, "restored"):
        await asyncio.sleep(2)
        await cluster.back_up()
        await asyncio.sleep(4)
        await cluster.kill(*cluster.members)
        await asyncio.sleep(2)
        await restore_closed(cluster)
        await cluster.fail_over()
        await need("a reopening", cluster.reopen)
        await cluster.fail_over()
        await asyncio.sleep(2 * CALM_S)
        await queues.listing(load, "http", "lost", QUEUE)


async def _miss_ticks(cluster: Cluster, load: Load, harm: failovers.Harm) -> None:
    """Each policy has a schedule whose only ticks fall in the outage. One more is too patient to miss them."""
    site, first = cluster.site, int(time.time()) + 6
    ticks = [first, first + 3, first + 4, first + 6]
    cron = ",".join(str(tick % 60) for tick in ticks) + " * * * * *"
    specs = {f"{harm.__name__}-{policy}": (policy, MISSED_AFTER_S) for policy in POLICIES}
    specs[f"{harm.__name__}-patient"] = "skip", DAY_S
    for name, (policy, after_s) in specs.items():
        job = {"queue": QUEUE, "payload": {"text": ""}}
        spec = {"cron": cron, "missed": policy, "missed_after_ms": after_s * 1000, "job": job}
        await queues.over_http(load, "PUT", f"/v1/schedules/{name}", spec)
    await sleep_until(first - 4)
    with site.outage():
        async with AsyncExitStack() as stack:
            for name in cluster.members:
                await stack.enter_async_context(harm(cluster, name))
            if time.time() > first - REFUSE_S:
                raise NotAsPlanned("the outage began too late for a leader to have stepped down")
            await sleep_until(ticks[-1] + MISSED_AFTER_S + 0.5)
        await cluster.await_ready(*cluster.members)
    for name, (policy, after_s) in specs.items():
        await await_tick(load, name, ticks[-1])
        await queues.order(load, "delete_schedule", name=name)
        site.note("late_ticks", name=name, ticks=ticks, policy=policy, are_missed=after_s == MISSED_AFTER_S)


async def await_tick(load: Load, name: str, tick: float) -> None:
    async def has_passed() -> bool:
        return (await queues.order(load, "get_schedule", name=name))["next_at_ms"] > tick * 1000

    await need(f"{name} to deal with its late ticks", has_passed)


async def ticks_are_missed_in_outages(cluster: Cluster, load: Load) -> None:
    """Every replica is killed, paused or cut off, for over 10 s. That must not pass for a leap of the clock."""
    await cluster.found(3)
    await load.start()
    await queues.workers_for(load, QUEUE)
    async with ticking(load, "steady", missed="all"):
        for harm in failovers.HARMS:
            await _miss_ticks(cluster, load, harm)
        await asyncio.sleep(CALM_S)
    await asyncio.sleep(2)


INCIDENTS = [ticks_are_missed_in_outages, schedules_across_failovers, schedules_across_a_restore]
