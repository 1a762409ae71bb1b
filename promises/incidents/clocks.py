"""One wrong clock: on the first leader, a later leader, a client, or the machine that restores."""

import asyncio
import time

from ..record.load import timed_key
from ..record.site import sleep_until
from .rig.load import SHARDS
from .rig.scene import DAY_S, NotAsPlanned, until
from .rig.sdks import SDKS

MONTH_S = 30 * DAY_S


async def _found_under(cluster, clock_s, **settings):
    """Founds the cluster anew until the replica with the wrong clock leads first, and then puts that clock right."""
    names = cluster.plan(3, **settings)
    for wrong in names * 12:
        for name in names:
            await cluster[name].wipe()
            cluster[name].clock_s = clock_s if name == wrong else 0
        await cluster.format(*names)
        await cluster.start(*names)
        # A cluster may refuse to start so.
        serves = await until(lambda: cluster.are_ready(*names), 10)
        epochs = (await cluster.client.look(wrong, "/v1/epochs"))["epochs"] if serves else []
        first = min((each for each in epochs if each["leader"]), key=lambda each: each["epoch"], default=None)
        if not first or first["leader"] == wrong:
            await cluster.restart_with_clock(wrong, 0)
            return await cluster.open()
    raise NotAsPlanned("the replica with the wrong clock never led first")


async def fast_first_leader(cluster, load):
    await _found_under(cluster, MONTH_S)
    await load.start()
    await asyncio.sleep(2)


async def slow_first_leader(cluster, load):
    """A cluster that takes a key from before its retention period will keep every key for too long."""
    await _found_under(cluster, -12 * MONTH_S, key_retention_s=5)
    await load.start()
    await load.call("submit", load.job(key=timed_key(began := time.time(), load.rng)))
    await asyncio.sleep(10)
    answer = await load.call("submit", load.job(key=timed_key(began, load.rng)))
    cluster.site.trial("retention", "a new key from two retention periods ago", answer["code"], "key_expired")


async def later_leaders_with_wrong_clocks(cluster, load):
    _, _, fast, slow, _ = await cluster.found()
    await load.start()
    for name, clock_s in (fast, MONTH_S), (slow, -MONTH_S):
        await cluster.restart_with_clock(name, clock_s)
        await load.call("submit", load.job(delay_ms=2500))
        await cluster.lead(name)
        await load.call("submit", load.job(delay_ms=1000))
        await asyncio.sleep(3)


async def leaders_clock_jumps(cluster, load):
    """Under the running process. No lease, vote timeout, delay or key's retention may end for that."""
    await cluster.found(3)
    await load.start_everywhere()
    leader = cluster[await cluster.leader()]
    for off_by_s in MONTH_S, -MONTH_S, 60, 0:
        await load.call("submit", load.job(delay_ms=2500))
        leader.set_clock(off_by_s)
        await asyncio.sleep(3)


async def serve_again(cluster, load, while_closed=None):
    """Starts the restored replicas, reopens them, and gives whether the shards commit under them."""
    await cluster.start(*cluster.members)
    if not await until(lambda: cluster.are_ready(*cluster.members), 25):
        return False
    if while_closed:
        await while_closed()
    if not await cluster.reopen():
        return False
    return bool((await load.call("submit", load.transaction(declared=False), "applied")).get("applied"))


async def restore_rightly(cluster, load, while_closed=None):
    is_restored = await cluster.restore()
    cluster.site.trial("restores", "a sound backup is restored under a right clock", is_restored, True)
    if not is_restored:
        raise NotAsPlanned("there is no cluster to go on with")
    serves = await serve_again(cluster, load, while_closed)
    cluster.site.trial("restores", "the shards serve the restored cluster", serves, True)


async def _send(load, works):
    await asyncio.gather(*(load.call("submit", works[sdk], "applied", load.clients[sdk], deadline_s=3) for sdk in SDKS))


async def _apply_timed_keys(load, ahead_s):
    """One transaction through each SDK. The backup does not have them, so only their effects are judged."""
    works = {sdk: load.transaction(key=timed_key(time.time() + ahead_s, load.rng), declared=False) for sdk in SDKS}
    await _send(load, works)
    return works


async def _resend(cluster, load, works):
    await _send(load, works)
    for sdk, work in works.items():
        stock = await cluster.client.look(SHARDS[0], f"/stock/{work.key}")
        cluster.site.trial("restores", f"effects of a timed key that {sdk} sent again", stock["count"], 0, 1)


async def clients_with_wrong_clocks(cluster, load):
    """Their keys are from after the backup, and are sent again after the restore."""
    await cluster.found(3)
    await load.start()
    async with load.at_rest():
        await cluster.back_up()
        batches = await asyncio.gather(*(_apply_timed_keys(load, ahead_s) for ahead_s in (30, 300, -300, 0)))
        # The fastest key that may be taken comes last, just before the loss.
        batches.append(await _apply_timed_keys(load, 9))
        await restore_rightly(
            cluster, load, lambda: asyncio.gather(*(_resend(cluster, load, each) for each in batches))
        )
        for works in batches:
            await _resend(cluster, load, works)


async def _restore_under(cluster, load, clock_s):
    """The restore may be refused. If it gives a cluster that is of no use, a second under a right clock must mend that."""
    await cluster.found(3)
    await load.start()
    async with load.at_rest():
        await cluster.back_up()
        works = await _apply_timed_keys(load, 0)
        is_usable = await cluster.restore(clock_s) and await serve_again(cluster, load)
        if is_usable:
            await _resend(cluster, load, works)
            fresh = load.job(key=timed_key(time.time(), load.rng), declared=False)
            is_usable = (await load.call("submit", fresh, "finished", deadline_s=3))["code"] == "ok"
        if not is_usable:
            await restore_rightly(cluster, load)
            await _resend(cluster, load, works)


async def restore_under_a_fast_clock(cluster, load):
    await _restore_under(cluster, load, MONTH_S)


async def restore_under_a_slow_clock(cluster, load):
    await _restore_under(cluster, load, -3600)


async def backup_under_a_fast_leader(cluster, load):
    *_, fast = await cluster.found(3)
    await load.start()
    await cluster.restart_with_clock(fast, MONTH_S)
    await cluster.lead(fast)
    async with load.at_rest():
        await cluster.back_up()
        await restore_rightly(cluster, load)


async def delayed_job_across_a_restore(cluster, load):
    """By the fast leader's clock, no time has passed between backup and restore. In truth, the job has run."""
    fast_s, delay_s = 65, 64
    *_, fast = await cluster.found(3)
    await load.start()
    await cluster.restart_with_clock(fast, fast_s)
    await cluster.lead(fast)
    worker = await load.worker("go", "delayed")
    job = load.job(worker.queue, declared=False, at_most_once=True, delay_ms=delay_s * 1000)
    async with load.at_rest():
        await load.call("submit", job)
        await cluster.back_up()
        backed_up_at = time.time()
        if not await until(lambda: job.key in worker.started, delay_s + 20):
            raise NotAsPlanned("the job never ran")
        await sleep_until(backed_up_at + fast_s + 0.3)
        worker.started.clear()
        await restore_rightly(cluster, load)
        await load.await_end(job, deadline_s=delay_s + 20)
    cluster.site.trial("restores", "an at-most-once job started again", job.key in worker.started, False)


INCIDENTS = [
    delayed_job_across_a_restore,
    restore_under_a_fast_clock,
    restore_under_a_slow_clock,
    backup_under_a_fast_leader,
    clients_with_wrong_clocks,
    fast_first_leader,
    slow_first_leader,
    later_leaders_with_wrong_clocks,
    leaders_clock_jumps,
]
