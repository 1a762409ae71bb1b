"""Workers that are silent, briefly or for good, while leaders change and replicas cannot pass their heartbeats on."""

import asyncio
import itertools
import signal
import time

from .rig import harms
from .rig.sdks import SDKS

# With the 0.8 s since its last heartbeat, this leaves a worker over a second of its lease.
NAP_S = 2


async def _hand_over(cluster):
    leader = await cluster.leader()
    await cluster.lead(cluster.site.rng.choice([name for name in cluster.members if name != leader]))


async def workers_nap_through_elections(cluster, load):
    """Each new leader misses them, and may be gone before it hears them again. None is ever silent for a lease."""
    site = cluster.site
    await cluster.found()
    await load.start_everywhere()
    nappers = [await load.worker(sdk, f"napping-{sdk}") for sdk in SDKS]
    await asyncio.gather(*(load.hold(worker, at_most_once=True) for worker in nappers))
    for after_s in site.rng.sample([0, 0.05, 0.1, 0.2, 0.4, 0.8] * 2, 12):
        for worker in nappers:
            worker.process.send_signal(signal.SIGSTOP)
        handing_over = asyncio.create_task(_hand_over(cluster))
        await asyncio.sleep(NAP_S)
        for worker in nappers:
            worker.process.send_signal(signal.SIGCONT)
        await handing_over
        await asyncio.sleep(after_s)
        async with harms.killed(cluster, leader := await cluster.leader()):
            await cluster.leader([name for name in cluster.members if name != leader])
        await cluster.await_ready(leader)
        await asyncio.sleep(site.rng.uniform(0, 0.5))


async def _kill_a_worker(load):
    """Gives a task that ends with the seconds for which it kept its job."""
    doomed = await load.worker("go", "doomed")
    job = await load.hold(doomed, may_fail=True)
    await asyncio.sleep(1)
    await doomed.kill()

    async def wait(began):
        await load.is_freed(job, 40)
        return time.time() - began

    return asyncio.create_task(wait(time.time()))


async def _followers_fail_in_turn(cluster, load, hands_over_at_s):
    site = cluster.site
    await cluster.found()
    await load.start_everywhere()
    kept, began = await _kill_a_worker(load), time.time()
    for name in itertools.cycle(cluster.members):
        if kept.done():
            break
        if hands_over_at_s and time.time() > began + hands_over_at_s:
            hands_over_at_s = None
            await _hand_over(cluster)
        if name != await cluster.leader():
            async with harms.cut_off(cluster, name):
                await asyncio.sleep(1.5)
    site.trial(
        "deadlines", f"a dead worker's lease ended within 15 s, after {await kept:.1f} s", await kept <= 15, True
    )


async def worker_dies_as_followers_fail_in_turn(cluster, load):
    """Each is cut off for 1.5 s, so there is always one that may be keeping its heartbeats from the leader."""
    await _followers_fail_in_turn(cluster, load, None)


async def worker_dies_as_followers_fail_and_the_leader_changes(cluster, load):
    """Likewise, with one handover after two leases."""
    await _followers_fail_in_turn(cluster, load, 8)


INCIDENTS = [
    workers_nap_through_elections,
    worker_dies_as_followers_fail_in_turn,
    worker_dies_as_followers_fail_and_the_leader_changes,
]
