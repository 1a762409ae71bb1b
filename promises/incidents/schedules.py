"""Schedules that tick every second."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

from .reopening import restore_closed
from .rig import failovers, queues
from .rig.cluster import Cluster
from .rig.load import Load
from .rig.scene import DAY_S, need
from .rig.sdks import SDKS

QUEUE = "ticks"
# A tick that is overdue when its schedule is deleted gets no job, so the last few seconds are not owed.
CALM_S = 3


async def _put(load: Load, name: str, text: str = "") -> None:
    job = {"queue": QUEUE, "payload": {"text": text}}
    await queues.order(load, "put_schedule", name if name in SDKS else None, name=name, cron="* * * * * *", job=job)


@asynccontextmanager
async def _ticking(load: Load, name: str) -> AsyncIterator[None]:
    began = time.time()
    await _put(load, name)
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
        async with _ticking(load, "fleeting"):
            await _put(load, load.rng.choice(SDKS))
            await _put(load, "replaced", load.new_key())
            await asyncio.sleep(load.rng.uniform(0, 0.6))
        await asyncio.sleep(load.rng.choice([0, 0, 1.5]))

    async with AsyncExitStack() as stack:
        for name in *SDKS, "replaced":
            await stack.enter_async_context(_ticking(load, name))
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
    async with load.at_rest(), _ticking(load, "restored"):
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


INCIDENTS = [schedules_across_failovers, schedules_across_a_restore]
