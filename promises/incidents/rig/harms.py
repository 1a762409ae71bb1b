"""What can be done to one replica or gateway, each in the same form so that they can be mixed. Leaving the context undoes it."""

import asyncio
import contextlib
import signal
from contextlib import asynccontextmanager

from ...check.timing import STOP_S
from . import network
from .cluster import HUNG_MS
from .scene import until


def _everybody(cluster):
    return [*cluster.members, *cluster.site.gateways, network.PROGRAMS]


@asynccontextmanager
async def killed(cluster, name):
    await cluster.kill(name)
    yield
    await cluster.start(name)


@asynccontextmanager
async def stopped(cluster, name):
    node = cluster[name]
    node.is_stopping = True
    node.signal(signal.SIGTERM)
    ending = asyncio.create_task(until(lambda: not node.running, STOP_S))
    yield
    code = node.process.returncode if await ending else None
    cluster.site.trial("stops", f"the exit code of {name}, within {STOP_S} s of SIGTERM", code, 0)
    await node.kill()
    await node.watcher
    node.is_stopping = False
    await node.start()


@asynccontextmanager
async def paused(cluster, name):
    with cluster.paused(name):
        yield


@asynccontextmanager
async def hung(cluster, name):
    with cluster.slow_disks(HUNG_MS, name):
        yield


def dark(cluster, name):
    return cluster.network.cut([name], _everybody(cluster))


def cut_off(cluster, name):
    return cluster.network.cut([name], cluster.members)


def deaf(cluster, name):
    return cluster.network.cut(cluster.members, [name], one_way=True)


def lossy(cluster, name):
    return cluster.network.cut([name], _everybody(cluster), percent=25)


def all_lossy(cluster):
    return cluster.network.cut(_everybody(cluster), _everybody(cluster), percent=5)


def small_packets_only(cluster, name):
    return cluster.network.cut([name], _everybody(cluster), longer_than=1400)


@asynccontextmanager
async def flapping(cluster, name):
    """Its links to the replicas come and go."""
    is_over = asyncio.Event()

    async def rest():
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(is_over.wait(), cluster.site.rng.uniform(0.2, 1.2))

    async def flap():
        while not is_over.is_set():
            async with cut_off(cluster, name):
                await rest()
            await rest()

    task = asyncio.create_task(flap())
    yield
    is_over.set()
    await task


OF_ANY_NODE = [killed, stopped, paused, dark, cut_off, deaf, lossy, small_packets_only, flapping]
OF_A_REPLICA = [*OF_ANY_NODE, hung]
# A replica that suffers one of these can have no part in a majority.
DISABLING = [killed, paused, dark, cut_off, deaf, hung]
