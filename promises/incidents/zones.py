"""A group in three zones, with a gateway and one SDK's programs in each."""

import asyncio
from contextlib import AsyncExitStack

from ..check.timing import RESUME_S
from ..record.site import command
from .rig import harms
from .rig.cluster import Cluster
from .rig.load import Load
from .rig.scene import until
from .rig.sdks import SDKS

ZONES = FIRST, SECOND, THIRD = "north", "east", "west"
# Streams return after 10 s, and a home that was left for being late after 30 s.
PATIENCE_S = 40


async def _found(cluster: Cluster) -> list[str]:
    """The first leader is alone in the zone that should never lead."""
    names = cluster.plan(5, "--leader-zones", f"{FIRST},{SECOND}")
    cluster.zones = dict(zip(names, [THIRD, FIRST, FIRST, SECOND, SECOND], strict=True))
    for others in cluster.site.gateways, SDKS:
        cluster.zones |= zip(others, cluster.site.rng.sample(ZONES, 3), strict=False)
    await cluster.format(*names)
    await cluster.start(*names)
    await cluster.open()
    return names


async def _expect_leader(cluster: Cluster, zone: str) -> None:
    async def leads() -> bool:
        statuses = [await cluster.status(name) for name in cluster.members if cluster.zones[name] == zone]
        return any(status.get("role") == "leader" for status in statuses)

    cluster.site.trial("zones", f"the leader goes to {zone}", await until(leads, PATIENCE_S), True)


async def _expect_crossings(cluster: Cluster, metric: str, names: list[str], wanted: bool) -> None:
    counts = {}

    async def is_so() -> bool:
        counts.update({name: await cluster.metric(name, f"gavel_gateway_{metric}") for name in names})
        return None not in counts.values() and any(counts.values()) == wanted

    found = await until(is_so, PATIENCE_S)
    cluster.site.trial("zones", f"{'some' if wanted else 'no'} {metric}: {counts}", found, True)


async def each_zone_is_lost_in_turn(cluster: Cluster, load: Load) -> None:
    """Its replicas and gateway are killed, paused or cut off. Its programs live on, and must be served elsewhere."""
    site, names = cluster.site, await _found(cluster)
    await load.start_everywhere()
    await cluster.fail_over()
    await _expect_leader(cluster, FIRST)
    await _expect_crossings(cluster, "home_in_other_zone", site.gateways, False)
    await _expect_crossings(cluster, "streams_from_other_zones", site.endpoints, False)
    for zone, harm in zip(ZONES, site.rng.sample([harms.killed, harms.paused, harms.dark], 3), strict=True):
        lost = [name for name in names + site.gateways if cluster.zones[name] == zone]
        async with AsyncExitStack() as stack:
            for name in lost:
                await stack.enter_async_context(harm(cluster, name))
            await asyncio.sleep(RESUME_S + 2)
            await _expect_leader(cluster, SECOND if zone == FIRST else FIRST)
            left = [name for name in site.endpoints if name not in lost]
            await _expect_crossings(cluster, "streams_from_other_zones", left, True)
        await cluster.await_ready(*lost)
        await _expect_leader(cluster, FIRST)
    await _expect_crossings(cluster, "streams_from_other_zones", site.endpoints, False)


async def a_zone_gains_a_majority(cluster: Cluster, load: Load) -> None:
    """One replica moves to a zone that has two, and back."""
    site, (mover, *_) = cluster.site, await _found(cluster)
    await load.start()

    async def expect(name: str, critical: list[str]) -> None:
        async def has_heard() -> bool:
            return await cluster.metric(name, "gavel_critical_zones") == len(critical)

        site.trial("spread", f"{name} counts {critical}", await until(has_heard, PATIENCE_S), True)
        _, text = await command(site.options.gavel, "cluster", "status", *site.reach("admin", [name]), check=False)
        remarks = " ".join(line for line in text.splitlines() if not any(node in line for node in cluster.nodes))
        site.trial("spread", f"the zones named in: {text}", [zone for zone in ZONES if zone in remarks], critical)

    for zone in SECOND, THIRD, FIRST:
        cluster.zones[mover] = zone
        await cluster.kill(mover)
        await cluster.start(mover)
        await cluster.await_ready(mover)
        for name in cluster.members:
            await expect(name, [] if zone == THIRD else [zone])


INCIDENTS = [each_zone_is_lost_in_turn, a_zone_gains_a_majority]
