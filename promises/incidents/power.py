"""Power cuts that drop what was not synced, on replicas with lasting witnesses: docs/operating/witness.md."""

import asyncio
import shutil
from contextlib import AsyncExitStack

from ..check.timing import RESUME_S
from ..record.site import command
from .disks import SMALL_LOG
from .rig import harms
from .rig.scene import until


async def _found(cluster, count, *flags):
    names = cluster.plan(count, "--lasting-witness", *flags)
    await asyncio.gather(*(cluster[name].mount_devices() for name in names))
    await cluster.format(*names)
    await cluster.start(*names)
    await cluster.open()
    return names


async def _lose_power(cluster, *names):
    await cluster.kill(*names)
    await asyncio.gather(*(cluster[name].lose_power() for name in names))


async def bare_majority_returns_from_a_power_cut(cluster, load):
    """Two machines stay dark, and no operator speaks. Slow syncs put the cut between a write's two devices."""
    site = cluster.site
    names = await _found(cluster, 5)
    await load.start_everywhere()
    for sync_ms in 0, 20, 100, 300:
        order = site.rng.sample(names, len(names))
        dark, back = order[:2], order[2:]
        async with AsyncExitStack() as stack:
            with cluster.slow_disks(sync_ms, *names):
                await asyncio.sleep(site.rng.uniform(2, 3))
                with site.outage():
                    await _lose_power(cluster, *names)
                    for name in dark:
                        await stack.enter_async_context(harms.dark(cluster, name))
            with site.outage():
                await cluster.start(*back)
            await asyncio.sleep(RESUME_S + 1.5)
        await cluster.start(*dark)
        await cluster.await_ready(*names)


async def _copy(cluster, replica):
    """Its data and its witness as they are now."""
    copies = [cluster.site.disk / f"old-{use}" for use in ("data", "witness")]
    await command("rm", "-rf", *copies)
    with cluster.paused(replica.name):
        await asyncio.sleep(0.02)
        for path, copy in zip([replica.data, replica.witness], copies, strict=True):
            await command("cp", "-a", "--sparse=always", path, copy)
    return copies


async def _replace(path, copy):
    await command("rm", "-rf", path)
    if copy:
        shutil.move(copy, path)
    await command("sync", "-f", path.parent)


async def old_disk_beside_a_lasting_witness(cluster, load):
    """Of the three that saved the last job, one returns with a device that has gone back, beside the two that never had it."""
    site = cluster.site
    names = await _found(cluster, 5)
    await load.start()
    # What the two devices return as, and the syncs of that replica. The job is all that its old disk lacks.
    for data, witness, sync_ms in [
        ("old", "own", 0),
        ("old", "own", 100),
        ("old", "own", 400),
        ("old", "empty", 0),
        ("empty", "own", 0),
        ("own", "old", 0),
    ]:
        leader = await cluster.leader()
        other, name, *behind = site.rng.sample([each for each in names if each != leader], 4)
        victim = cluster[name]
        async with load.at_rest():
            with cluster.slow_disks(sync_ms, name):
                await load.call("submit", load.job(), "finished")
                await asyncio.sleep(0.3 + 4 * sync_ms / 1000)
                old_data, old_witness = await _copy(cluster, victim)
                await cluster.kill(*behind)
                await load.call("submit", job := load.job(delay_ms=3000))
                await cluster.kill(name, leader, other)
            with site.outage():
                await _lose_power(cluster, *names)
                for path, how, old in (victim.data, data, old_data), (victim.witness, witness, old_witness):
                    if how != "own":
                        await _replace(path, old if how == "old" else None)
                await cluster.start(name, *behind)
                await until(lambda name=name: cluster.are_ready(name), 3)
                await load.read_at(name, job)
                await cluster.start(leader, other)
            await cluster.await_ready(*names)
            await load.await_end(job)


async def laggards_fetch_keys_from_each_other(cluster, load):
    """Each misses more than the log holds, and all then lose power. So it is sent keys from the tables, later by one that fetched its own."""
    site = cluster.site
    names = await _found(cluster, 3, *SMALL_LOG)
    await load.start()
    for turn in range(6):
        laggard, *_, last = names[turn % 3 :] + names[: turn % 3]
        others = [name for name in names if name != laggard]
        await cluster.lead(last)
        await cluster[laggard].lose_power()
        if turn == 3:
            await cluster[laggard].wipe()
        for _ in range(2):
            await load.fill(site.rng.randrange(60, 120), 30_000)
            with site.outage():
                await _lose_power(cluster, *others)
                await cluster.start(*others)
            await cluster.await_ready(*others)
        await cluster.lead(last)
        filling = asyncio.create_task(load.fill(60, 30_000))
        # It may be cut short while it fetches.
        await cluster.start(laggard)
        await asyncio.sleep(site.rng.uniform(0.05, 0.5))
        await cluster[laggard].lose_power()
        await cluster.start(laggard)
        await cluster.await_ready(laggard)
        await filling


INCIDENTS = [
    laggards_fetch_keys_from_each_other,
    old_disk_beside_a_lasting_witness,
    bare_majority_returns_from_a_power_cut,
]
