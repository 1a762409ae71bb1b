"""The time between a restore and `gavel cluster reopen`, in which the cluster must not guess."""

import asyncio
import time
from dataclasses import replace

from ..record.load import timed_key
from ..record.site import command, sleep_until
from . import follow_ups
from .keys import hashed_keys
from .restores import effects
from .rig.scene import DAY_S, need, until
from .rig.sdks import SDKS


async def restore_closed(cluster):
    cluster.site.trial("restores", "a sound backup is restored", await cluster.restore(), True)
    await cluster.start(*cluster.members)
    await need("the restored cluster", lambda: cluster.are_ready(*cluster.members, *cluster.site.gateways), 30)


async def _ask_everywhere(cluster, load, works):
    """Through programs and gateways that remember nothing of the lost cluster."""
    site = cluster.site
    await cluster.kill(*site.gateways)
    await cluster.start(*site.gateways)
    await cluster.await_ready(*site.gateways)
    clients = [await load.client(sdk) for sdk in SDKS]

    async def ask(work):
        for endpoint in cluster.members + site.gateways:
            await load.read_at(endpoint, work, lost_key=True)
        for client in clients:
            await load.call("get", work, client=client, deadline_s=5, lost_key=True)
            if work.noun == "job":
                await load.call("cancel", work, client=client, deadline_s=5, lost_key=True)
            await load.call("submit", work, client=client, deadline_s=5, lost_key=True)
        await load.try_at(cluster.door, work, lost_key=True)

    await asyncio.gather(*map(ask, works))
    # The SDK makes this transaction's key, so that is new. Its job's key is not.
    for client, job in zip(clients, (work for work in works if work.noun == "job"), strict=False):
        order = {"do": "transact", "jobs": [job.body | {"key": job.key}], "deadline_ms": 5000, "wait": "applied"}
        await client.ask(order | load.transaction(declared=False).body)
    await asyncio.sleep(1)
    for client in clients:
        await client.kill()


async def closed_until_reopened(cluster, load):
    """Keys of every form are acknowledged after the backup.

    The restored cluster fails over, crashes, and is itself backed up and lost.
    """
    site, rng = cluster.site, load.rng
    await cluster.found(3)
    await load.start()
    worker = await load.worker("go", "later")
    failer = await load.worker("rust", "failing")
    await load.call("submit", failed := load.job("failing", declared=False, payload={"do": "give_up"}), "finished")
    async with load.at_rest():
        kept = load.saved[-10:]
        await cluster.back_up()
        await cluster.insist("job", "retry", failed.key)
        timed = [timed_key(time.time() + ahead_s, rng) for ahead_s in (-600, 0, 5)]
        keys = ["order-1", *timed, *hashed_keys("lost", 2), timed_key(time.time() + DAY_S, rng)]
        works = [load.transaction(key=key, declared=False) for key in keys]
        works += [load.job("later", key, declared=False, at_most_once=True) for key in keys]
        answers = await asyncio.gather(*(load.call("submit", work) for work in works))
        works = [work for work, answer in zip(works, answers, strict=True) if answer["code"] == "ok"]
        await asyncio.gather(*map(load.await_end, works))
        works += [replace(work, spelt=work.key.upper()) for work in works if work.key in timed]

        async def restore_again():
            await cluster.back_up()
            await restore_closed(cluster)

        async def expect_one_effect(when, works):
            for work in works:
                count = await effects(cluster, worker, work)
                site.trial("restores", f"effects of the {work.noun} {work.spelt or work.key}, {when}", count, 1)

        await restore_closed(cluster)
        await _ask_everywhere(cluster, load, works)
        for fault in cluster.fail_over, cluster.crash, restore_again:
            await fault()
            await _ask_everywhere(cluster, load, works)
            for work in kept:
                site.trial("restores", "a key of the backup's", (await load.call("submit", work))["code"], "ok")
        for query in "", "?new_key=another":
            await load.ask("POST", f"/v1/jobs/{failed.key}/retry{query}")
        await cluster.admin("job", "retry", failed.key)
        await asyncio.sleep(1)
        starts = sum(map(len, failer.started.values()))
        site.trial("restores", "starts of a job that was retried after the backup, and again now", starts, 2)
        await expect_one_effect("before it is reopened", works)
        await need("a reopening", cluster.reopen)
        await cluster.fail_over()
        works = [work for work in works if work.key in timed]
        await _ask_everywhere(cluster, load, works)
        await expect_one_effect("after it is reopened", works)
        for work in load.transaction(), load.job(key=timed_key(time.time() + 1, rng)):
            site.trial("restores", "a new key, after that", (await load.call("submit", work))["code"], "ok")


async def reminders_across_a_restore(cluster, load):
    """One falls due before the restore, some between that and the reopening, and one next week.

    Another waits for a shard.
    """
    site = cluster.site
    await cluster.found(3)
    await load.start()
    await follow_ups.start_shards(cluster, load)
    worker = await load.worker("rust", "reminders")
    soon_s = 40

    def reminder(delay_s, **options):
        return load.job("reminders", declared=False, delay_ms=delay_s * 1000, **options)

    async def expect(when, job, *wanted):
        found = [(await load.call("get", job)).get("state"), len(worker.started.get(job.key, []))]
        site.trial("reminders", f"the state and starts of {job.body}, {when}", found, list(wanted))

    async with load.at_rest():
        past, next_week, began = reminder(6), reminder(7 * DAY_S), time.time()
        soon = [reminder(soon_s), reminder(soon_s, at_most_once=True), child := reminder(soon_s)]
        parent = load.transaction(jobs=[child.body | {"key": child.key}])
        await asyncio.gather(*(load.call("submit", work) for work in [past, next_week, parent, *soon[:2]]))
        await load.await_end(parent)
        held = load.job("reminders", declared=False)
        unapplied = load.transaction([follow_ups.LATE, follow_ups.LAST_VOTER], jobs=[held.body | {"key": held.key}])
        async with follow_ups.unapplied(cluster, load, [unapplied], follow_ups.cut_off(cluster)):
            await cluster.back_up()
        await asyncio.gather(load.await_end(past), load.await_end(held))
        await restore_closed(cluster)
        await cluster.fail_over()
        await sleep_until(began + soon_s + 5)
        for job in next_week, *soon:
            await expect("before it is reopened", job, "waiting", 0)
        await need("a reopening", cluster.reopen)
        # It may be late by the time in which no replica ran.
        await until(lambda: all(job.key in worker.started for job in soon), soon_s)
        await cluster.fail_over()
        for job in soon:
            await expect("after it is reopened", job, "succeeded", 1)
        await expect("though it had run", past, "lost", 1)
        await expect("though it had run once its shard had applied", held, "lost", 1)
        await expect("after it is reopened", next_week, "waiting", 0)
        await load.call("cancel", next_week)


async def restore_beside_a_running_cluster(cluster, load):
    """To other addresses: as the cluster serves, and when only one of its replicas is left."""
    site, spare = cluster.site, ["replica-5", "replica-6"]
    _, *others = await cluster.found(3)
    await load.start()
    await cluster.back_up()

    async def expect_refusal(when, name):
        argv = ["cluster", "restore", site.data / "backup", "--data", cluster[name].data, "--name", name]
        argv += ["--witness", cluster[name].witness, "--peers", ",".join(map(site.peer, [*spare, "replica-0"]))]
        argv += ["--now", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())]
        code, output = await command(site.options.gavel, *argv, check=False)
        site.note("admin", command="cluster restore", ok=code == 0, output=output[:500])
        site.trial("restores", f"a restore succeeds {when}", code == 0, False)

    await expect_refusal("while the old cluster serves", spare[0])
    with site.outage():
        await cluster.kill(*others)
        await expect_refusal("while an old replica runs", spare[1])
        await cluster.start(*others)


INCIDENTS = [closed_until_reopened, reminders_across_a_restore, restore_beside_a_running_cluster]
