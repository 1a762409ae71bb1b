"""A cluster of the last release is killed under load, and started on the new binary. Its programs keep the old SDKs."""

import asyncio
import shutil
import time
import uuid
from dataclasses import replace

from ..record import releases
from ..record.load import timed_key
from ..record.site import command
from . import follow_ups
from .clocks import restore_rightly
from .disks import SMALL_LOG, return_alone
from .keys import ulid
from .rig.load import SHARDS
from .rig.scene import need


async def _store_finished_work(load):
    """Gives work with keys of each form, a failed and a lost job, and two jobs whose keys differ only in their case."""
    rng, now = load.rng, time.time()
    keys = [timed_key(now, rng), timed_key(now, rng).upper(), ulid(now, rng), ulid(now, rng).lower(), "Order-1"]
    works = [load.transaction(key=key) for key in keys[::2]] + [load.job(key=key) for key in keys[1::2]]
    failed = load.job(key=timed_key(now, rng), may_fail=True, payload={"do": "give_up"})
    # Only 0.1.0 kept a UUID's two spellings apart.
    is_first_release = " 0.1.0" in (await command(load.site.options.old_gavel, "--version"))[1]
    twin = timed_key(now, rng) if is_first_release else "twin"
    twins = [load.job(key=key, payload={"text": key}) for key in (twin, twin.upper())]
    for work in *works, failed, *twins:
        await load.call("submit", work)
        await load.await_end(work)
    lost = await load.hold(doomed := await load.worker("rust", "doomed"), may_fail=True, at_most_once=True)
    await doomed.kill()
    await load.await_end(lost)
    return works, failed, lost, twins


async def _expect_finished_work(cluster, load, works, failed, lost, twins):
    site = cluster.site

    async def repeat(work):
        answer = await load.call("submit", work)
        return "duplicate" if answer.get("duplicate") else answer["code"]

    for work in *load.saved[-100:], *works, failed, lost, *twins:
        site.trial("upgrades", f"a repeat of {work.key}", await repeat(work), "duplicate")
    for work in works:
        if work.key != "Order-1":
            found = await repeat(replace(work, spelt=work.key.swapcase()))
            site.trial("upgrades", f"{work.key}, in the other case", found, "duplicate")
        body = work.body | ({"priority": 7} if work.noun == "job" else {"parts": work.body["parts"][:1]})
        answer = await load.ask("PUT", f"/v1/{work.noun}s/{work.key}", body)
        site.trial("upgrades", f"another request under {work.key}", answer.get("code"), "key_reused")
    for twin in twins:
        answer = await load.ask("GET", f"/v1/jobs/{twin.key}")
        site.trial("upgrades", "the result of one of two that differ in case", answer.get("result"), twin.key)
    for name in cluster.members:
        for state, job in ("failed", failed), ("lost", lost):
            site.trial("upgrades", f"{name} lists the {state} job", job.key in await load.listed(state, name), True)


async def _retry_before(cluster, load):
    """Gives two failed jobs. One's retry has succeeded, and the other's waits for a worker."""
    gate, worker = cluster.site.data / "mended", await load.worker("go", "retried")
    options = {"payload": {"gate": str(gate)}, "max_attempts": 1, "timeout_ms": 1500}
    done, open_ = jobs = [load.job("retried", declared=False, **options) for _ in range(2)]
    await asyncio.gather(*(load.call("submit", job, "finished") for job in jobs))
    gate.touch()
    await cluster.insist("job", "retry", done.key)
    await load.await_end(replace(done, key=f"{done.key}.retry"))
    worker.may_exit = True
    worker.process.terminate()
    await worker.process.wait()
    await cluster.insist("job", "retry", open_.key)
    return jobs


async def _retry_again(cluster, load, jobs):
    for job in jobs:
        answer = await load.ask("POST", f"/v1/jobs/{job.key}/retry")
        found = [answer.get("key"), answer.get("duplicate")]
        cluster.site.trial("upgrades", "a retry by hand that is repeated", found, [f"{job.key}.retry", True])
    worker = await load.worker("go", "retried")
    await asyncio.sleep(2)
    cluster.site.trial("upgrades", "starts of retries", sum(map(len, worker.started.values())), 1)


async def _upgrade(cluster, load, count, reboots):
    site = cluster.site
    releases.begin_on_the_old(site)
    leader, laggard, *_ = names = await cluster.found(count, *SMALL_LOG)
    await load.start()
    await follow_ups.start_shards(cluster, load)
    finished = await _store_finished_work(load)
    retried = await _retry_before(cluster, load)
    # The replicas are left with different snapshots, and the leader with entries that nobody else has.
    await load.fill(60, 30_000)
    await cluster.kill(laggard)
    await load.fill(90, 30_000)
    waiting = [load.job("unserved", delay_ms=delay_ms, at_most_once=True) for delay_ms in (0, 0, 8000, 20_000)]
    shouted = [load.job("unserved", key.upper()) for key in (timed_key(time.time(), load.rng), str(uuid.uuid4()))]
    await asyncio.gather(*(load.call("submit", job) for job in waiting + shouted))
    unapplied = [load.transaction([follow_ups.LATE, follow_ups.LAST_VOTER]) for _ in range(5)]
    async with follow_ups.unapplied(cluster, load, unapplied, follow_ups.cut_off(cluster)):
        undecided, their_jobs = follow_ups.batch_of(load, 5, vote_timeout_ms=120_000)
        await asyncio.gather(*(load.call("submit", work) for work in undecided))
        with site.outage():
            async with cluster.network.cut([leader], names):
                for _ in range(30):
                    load.spawn(load.try_at(leader, load.transaction()))
                await asyncio.sleep(0.1)
                await cluster.kill(*names, *site.gateways, SHARDS[0], follow_ups.LATE)
            for name in names if reboots else []:
                await cluster[name].reboot()
            releases.install_the_new(site)
            # The other two shards go on running the old release. The first starts are cut short.
            await cluster.start(*site.gateways, SHARDS[0])
            for longest_s in 0.05, 0.3, 1:
                await cluster.start(*names)
                await asyncio.sleep(load.rng.uniform(longest_s / 2, longest_s))
                await cluster.kill(*names)
            await cluster.start(*names)
        await need("the upgraded cluster", lambda: cluster.are_ready(*names, *site.gateways))
        await cluster.start(follow_ups.LATE)
    for job in shouted:
        answer = await load.call("submit", replace(job, spelt=job.key.lower()))
        site.trial("upgrades", "an open job's key, in the other case", answer.get("duplicate"), True)
    await load.worker("python", "unserved")
    await _retry_again(cluster, load, retried)
    await asyncio.gather(*map(load.await_end, unapplied + undecided))
    await asyncio.gather(*(load.await_end(job, deadline_s=40) for job in waiting + their_jobs))
    for work in undecided:
        site.trial("upgrades", "a transaction that was undecided", (await load.call("get", work))["state"], "committed")
    await _expect_finished_work(cluster, load, *finished)

    await cluster[leader].wipe()
    await load.fill(90, 30_000)
    await cluster.start(leader)
    await cluster.await_ready(leader)
    await cluster.lead(leader)
    await cluster.crash()
    await _expect_finished_work(cluster, load, *finished)


async def upgrade_of_three_after_a_kill(cluster, load):
    await _upgrade(cluster, load, 3, reboots=False)


async def upgrade_of_five_after_a_reboot(cluster, load):
    await _upgrade(cluster, load, 5, reboots=True)


async def old_backup_is_restored_by_the_new_release(cluster, load):
    site = cluster.site
    releases.begin_on_the_old(site)
    await cluster.found(3, *SMALL_LOG)
    await load.start()
    finished = await _store_finished_work(load)
    await load.fill(60, 30_000)
    async with load.at_rest():
        await cluster.back_up()
        await cluster.kill(*cluster.members, *site.gateways)
        releases.install_the_new(site)
        await cluster.start(*site.gateways)
        await restore_rightly(cluster, load)
        await _expect_finished_work(cluster, load, *finished)


async def copy_from_a_smaller_group(cluster, load):
    """Only the old release lets a group of one grow. Its first disk comes back after the upgrade."""
    releases.begin_on_the_old(cluster.site)
    first, *others = cluster.plan(3)
    cluster[first].peers = [first]
    await cluster.format(first, alone=True)
    await cluster.start(first)
    await cluster.await_ready(first)
    await cluster.kill(first)
    copy = shutil.copytree(cluster[first].data, cluster.site.disk / "copy")
    await cluster.start(first)
    for name in others:
        await cluster.start(name)
        await cluster.insist("cluster", "add", cluster.site.peer(name))
    cluster[first].peers = None
    await cluster.open()
    await load.start()
    with cluster.site.outage():
        await cluster.kill(*cluster.members, *cluster.site.gateways)
        releases.install_the_new(cluster.site)
        await cluster.start(*cluster.members, *cluster.site.gateways)
    await cluster.await_ready(*cluster.members)
    await return_alone(cluster, load, copy, 3)


INCIDENTS = [
    copy_from_a_smaller_group,
    upgrade_of_five_after_a_reboot,
    upgrade_of_three_after_a_kill,
    old_backup_is_restored_by_the_new_release,
]
