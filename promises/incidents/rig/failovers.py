"""Leaders that are killed, paused and cut off while something else goes on."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import Any

from . import harms
from .cluster import Cluster

Harm = Callable[[Cluster, str], AbstractAsyncContextManager[None]]
HARMS: list[Harm] = [harms.killed, harms.paused, harms.cut_off]
HARM_S = 1.2


async def amid(cluster: Cluster, harm: Harm, *calls: Awaitable[Any]) -> list[Any]:
    """Begins the calls, and harms the leader a moment later. Gives their results."""
    leader = await cluster.leader()
    results = asyncio.gather(*calls)
    await asyncio.sleep(cluster.site.rng.uniform(0.002, 0.03))
    async with harm(cluster, leader):
        await asyncio.sleep(HARM_S)
    await cluster.await_ready(*cluster.members)
    return list(await results)


@asynccontextmanager
async def recurring(cluster: Cluster) -> AsyncIterator[None]:
    """Leaders suffer each harm in turn. Leaving waits until each has been done at least once."""
    is_over = asyncio.Event()

    async def run() -> None:
        turn = 0
        while turn < len(HARMS) or not is_over.is_set():
            await amid(cluster, HARMS[turn % len(HARMS)])
            await asyncio.sleep(cluster.site.rng.uniform(0.3, 1))
            turn += 1

    task = asyncio.create_task(run())
    try:
        yield
    finally:
        is_over.set()
        await task
