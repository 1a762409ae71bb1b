"""Faults that overlap, in mixtures that the seed draws. Each round is noted, so that a late answer can be put down to one."""

import asyncio
import itertools
import json
import random
from contextlib import AsyncExitStack

from ..check.timing import REFUSE_S, RESUME_S
from .rig import harms

# Long enough for a wait that only the healing would end to show as a late one.
HARM_S = RESUME_S + 1.5


def _own_rng(cluster):
    """The load draws from the scene's as time passes, so that one would not give the same rounds again."""
    return random.Random(cluster.site.rng.random())


async def _home_or_other(cluster, rng, gateways, leader):
    """A follower. If it can be, it is the home of one of those gateways."""
    homes = [await cluster.home_of(name) for name in gateways]
    return next(name for name in homes + rng.sample(cluster.members, 2) if name != leader)


def _turns(rng, choices):
    """Each comes up once before any comes up again."""
    while True:
        yield from rng.sample(choices, len(choices))


async def _inflict(cluster, stack, harm, name):
    cluster.site.note("harm", harm=harm.__name__, node=name)
    await stack.enter_async_context(harm(cluster, name))


async def _recover(cluster):
    cluster.site.note("healed")
    await cluster.await_ready(*cluster.members, *cluster.site.gateways)
    await asyncio.sleep(2)


async def minority_and_gateways_fail_together(cluster, load):
    """The leader, one more replica, and every gateway but one, within a second."""
    site, rng = cluster.site, _own_rng(cluster)
    await cluster.found()
    await load.start_everywhere()
    of_leader, of_follower = _turns(rng, harms.OF_A_REPLICA), _turns(rng, harms.OF_A_REPLICA)
    of_gateway = _turns(rng, harms.OF_ANY_NODE)
    for _ in harms.OF_A_REPLICA:
        leader, gateways = await cluster.leader(), rng.sample(site.gateways, len(site.gateways))
        other = await _home_or_other(cluster, rng, gateways[:1], leader)
        victims = [(next(of_leader), leader), (next(of_follower), other)]
        victims += [(next(of_gateway), name) for name in gateways[1:]]
        async with AsyncExitStack() as stack:
            for harm, name in rng.sample(victims, len(victims)):
                await _inflict(cluster, stack, harm, name)
                await asyncio.sleep(rng.uniform(0, 0.33))
            await asyncio.sleep(HARM_S)
        await _recover(cluster)


def _submit_by_command(load):
    job = load.job()
    argv = ["job", "submit", job.key, "--queue", job.body["queue"], "--payload", json.dumps(job.body["payload"])]
    return load.submit_by_command(job, argv, 2)


async def _write_in_vain(cluster, load, endpoints, seconds):
    """From the first moment of an outage. Every write has had time for its error when this returns."""
    async with asyncio.TaskGroup() as group:
        for turn in range(int(seconds / 0.25)):
            for name in endpoints:
                load.spawn(load.try_at(name, load.job(), stranded=True))
            if turn % 2 == 0:
                group.create_task(_submit_by_command(load))
            await asyncio.sleep(0.25)
        await asyncio.sleep(REFUSE_S + 0.5)


async def majority_fails_in_mixed_ways(cluster, load):
    """Three replicas fail, each in its own way, and then one returns. In half the rounds, a gateway's links come and go."""
    site, rng = cluster.site, _own_rng(cluster)
    names = await cluster.found()
    await load.start_everywhere()
    ways = _turns(rng, harms.DISABLING)
    for spares_leader, flaps, _ in itertools.product([False, True], [False, True], range(2)):
        leader = await cluster.leader()
        followers = rng.sample([name for name in names if name != leader], 4)
        victims = {
            name: next(ways) for name in rng.sample(followers[:3] if spares_leader else [leader, *followers[:2]], 3)
        }
        *staying, returning = victims
        running = [name for name in site.endpoints if victims.get(name) not in (harms.killed, harms.paused)]
        async with AsyncExitStack() as lasting:
            with site.outage():
                async with AsyncExitStack() as brief:
                    for name in staying:
                        await _inflict(cluster, lasting, victims[name], name)
                    await _inflict(cluster, brief, victims[returning], returning)
                    if flaps:
                        await _inflict(cluster, brief, harms.flapping, rng.choice(running))
                    await _write_in_vain(cluster, load, running, 3)
            await asyncio.sleep(HARM_S)
        await _recover(cluster)


async def leader_loses_large_packets(cluster, load):
    """Just after all gateways but one have failed, and that one's home, so that leases are already running out."""
    site, rng = cluster.site, _own_rng(cluster)
    await cluster.found()
    await load.start_everywhere()
    for harm in [harms.hung, harms.dark, harms.killed] * 2:
        leader, gateways = await cluster.leader(), rng.sample(site.gateways, len(site.gateways))
        follower = await _home_or_other(cluster, rng, gateways[:1], leader)
        async with AsyncExitStack() as stack:
            for of_gateway, name in zip([harms.paused, harms.deaf], gateways[1:], strict=False):
                await _inflict(cluster, stack, of_gateway, name)
            await asyncio.sleep(0.6)
            await _inflict(cluster, stack, harm, follower)
            await _inflict(cluster, stack, harms.small_packets_only, leader)
            await asyncio.sleep(HARM_S)
        await _recover(cluster)


async def leader_hangs_as_two_fail(cluster, load):
    """It has two followers left, so only its own disk stands between it and a majority."""
    site = cluster.site
    names = await cluster.found()
    await load.start_everywhere()
    for harm in harms.killed, harms.paused, harms.cut_off, harms.deaf:
        leader = await cluster.leader()
        victims = site.rng.sample([name for name in names if name != leader], 2)
        with site.outage():
            async with AsyncExitStack() as stack:
                for name in victims:
                    await _inflict(cluster, stack, harm, name)
                await _inflict(cluster, stack, harms.hung, leader)
                await _write_in_vain(cluster, load, [name for name in site.endpoints if name not in victims], 2)
        await _recover(cluster)


async def elections_recur(cluster, load):
    """More often than a lease lasts. Healthy workers must keep their jobs, and a dead one must lose its own."""
    site = cluster.site
    await cluster.found()
    await load.start_everywhere()
    doomed = await load.worker("go", "doomed")
    job = await load.hold(doomed, may_fail=True)
    await doomed.kill()
    ended = asyncio.create_task(load.is_freed(job, 15))
    for harm in itertools.islice(_turns(site.rng, harms.DISABLING[:-1]), 10):
        async with AsyncExitStack() as stack:
            await _inflict(cluster, stack, harm, leader := await cluster.leader())
            await cluster.leader([name for name in cluster.members if name != leader])
            await asyncio.sleep(0.5)
        await cluster.await_ready(leader)
        await asyncio.sleep(0.5)
    site.trial("deadlines", "a dead worker's lease ended within 15 s", await ended, True)


async def every_link_loses_packets(cluster, load):
    """One in twenty, so that TCP delays whatever follows. Then the leader dies."""
    names = await cluster.found()
    await load.start_everywhere()
    async with AsyncExitStack() as stack:
        await stack.enter_async_context(harms.all_lossy(cluster))
        await asyncio.sleep(HARM_S)
        await _inflict(cluster, stack, harms.killed, await cluster.leader(names))
        await asyncio.sleep(2 * HARM_S)


INCIDENTS = [
    minority_and_gateways_fail_together,
    majority_fails_in_mixed_ways,
    leader_loses_large_packets,
    leader_hangs_as_two_fail,
    elections_recur,
    every_link_loses_packets,
]
