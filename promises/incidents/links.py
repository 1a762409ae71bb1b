"""Links that fail in part. The clients and workers start on the endpoint that suffers, and know of the others."""

import asyncio

from ..record.site import PEER_PORT
from .rig import network
from .rig.load import LARGEST_PADDING
from .rig.scene import NotAsPlanned, until
from .rig.sdks import SDKS


async def follower_that_cannot_send(cluster, load):
    """It hears the leader, and its own connection to the leader is blocked."""
    leader, *_ = await cluster.found()
    await load.start(pinned=True)
    if (home := await cluster.home_of(cluster.door)) == leader:
        raise NotAsPlanned("the gateway's home is the leader")
    async with cluster.network.block(home, leader, PEER_PORT):
        await asyncio.sleep(9)


async def large_packets_are_lost(cluster, load):
    """As behind a wrong MTU. Pings and heartbeats are small enough to pass."""
    names = await cluster.found()
    await load.start(pinned=True)
    async with cluster.network.cut([cluster.door], names, longer_than=1400):
        await asyncio.sleep(10)


async def leader_receives_no_large_packets(cluster, load):
    """It still sends any, and hears heartbeats and acknowledgements, so only the work that is passed to it is lost."""
    leader, *others = await cluster.found()
    await load.start(pinned=True)
    async with cluster.network.cut(others + cluster.site.gateways, [leader], longer_than=1400, one_way=True):
        await asyncio.sleep(12)


async def gateway_is_cut_off_and_freezes(cluster, load):
    """As a machine does that is going down."""
    names = await cluster.found()
    await load.start(pinned=True)
    async with cluster.network.cut([cluster.door], names):
        await asyncio.sleep(1.4)
        with cluster.paused(cluster.door):
            await asyncio.sleep(7)


async def addresses_stay_dark(cluster, load):
    """Every replica and gateway goes dark. Three replicas return, and one gateway, but not the one that was given."""
    names, gateways = await cluster.found(), cluster.site.gateways
    await load.start(pinned=True, workers_each=4)
    everybody = [*names, *gateways, network.PROGRAMS]
    async with cluster.network.cut(names[1:3] + gateways[1:], everybody):
        with cluster.site.outage():
            async with cluster.network.cut(names + gateways, everybody):
                await asyncio.sleep(12)
        await asyncio.sleep(8)


async def largest_payload_on_a_thin_link(cluster, load):
    """The link carries it in 3 s. Each SDK submits one, and is given one."""
    await cluster.found(3)
    await load.start()
    payload = {"padding": LARGEST_PADDING}

    async def both_ways(sdk, machine):
        await cluster.network.thin(machine, "3mbit")
        client = await load.client(sdk, machine=machine)
        answer = await load.call("submit", load.job(payload=payload), client=client, deadline_s=12)
        cluster.site.trial("payloads", f"{sdk} submits 1 MiB within 12 s", answer["code"], "ok")
        await client.kill()

        worker, job = await load.worker(sdk, machine, machine=machine), load.job(machine, payload=payload)
        await load.call("submit", job)
        has_started = await until(lambda: job.key in worker.started, 12)
        cluster.site.trial("payloads", f"{sdk} is given 1 MiB within 12 s", has_started, True)
        if not has_started:
            await load.call("cancel", job)

    await asyncio.gather(*(both_ways(sdk, network.REMOTE[sdk]) for sdk in SDKS))


INCIDENTS = [
    addresses_stay_dark,
    largest_payload_on_a_thin_link,
    follower_that_cannot_send,
    large_packets_are_lost,
    leader_receives_no_large_packets,
    gateway_is_cut_off_and_freezes,
]
