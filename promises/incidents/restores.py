"""What a restore must refuse, and what it must own up to. Restores under wrong clocks are in `clocks.py`."""

import asyncio
import shutil
from contextlib import AsyncExitStack

from ..record.site import command
from .clocks import restore_rightly, serve_again
from .disks import flip_bit
from .rig import network
from .rig.load import SHARDS
from .rig.scene import NotAsPlanned, need
from .rig.sdks import SDKS


async def effects(cluster, worker, work):
    if work.noun == "job":
        return sum(len(times) for key, times in worker.started.items() if key.lower() == work.key.lower())
    return max([(await cluster.client.look(shard, f"/stock/{work.key}"))["count"] for shard in SHARDS])


async def unanswered_keys_across_restores(cluster, load):
    """They have no time in them, and took effect after the backup. Some calls gave up, and some go on through both restores."""
    site = cluster.site
    await cluster.found(3)
    await load.start()
    worker = await load.worker("go", "later")
    clients = [await load.client(sdk, machine=network.REMOTE[sdk]) for sdk in SDKS]
    sent, calls = [], []

    async def send_unanswered():
        """Gives what ends the cut."""
        await asyncio.gather(*(load.call("get", load.saved[0], client=client) for client in clients))
        cut, batch = AsyncExitStack(), []
        await cut.enter_async_context(cluster.network.cut(site.endpoints, network.REMOTE.values(), one_way=True))
        for client in clients:
            for deadline_s in 0.2, 3, 60:
                for work in load.transaction(declared=False), load.job("later", declared=False, at_most_once=True):
                    batch.append((client, work))
                    calls.append(asyncio.create_task(load.call("submit", work, client=client, deadline_s=deadline_s)))
        await asyncio.sleep(1)
        # TCP sends only so much with no acknowledgement, and the SDK may have found out first.
        arrived = {(client.sdk, work.noun) for client, work in batch if await effects(cluster, worker, work)}
        if len(arrived) < 2 * len(SDKS):
            raise NotAsPlanned(f"only these arrived: {sorted(arrived)}")
        sent.extend(batch)
        return cut

    async with load.at_rest():
        await cluster.back_up()
        for _ in range(2):
            async with await send_unanswered():
                await restore_rightly(cluster, load)
            await asyncio.gather(*calls)
            await asyncio.gather(*(load.call("submit", work, client=client, deadline_s=5) for client, work in sent))
            await asyncio.sleep(1)
            for client, work in sent:
                what = f"effects of the {work.noun} {work.key}, which {client.sdk} sent again"
                site.trial("restores", what, await effects(cluster, worker, work), 0, 1)
        for client in clients:
            answer = await load.call("submit", load.transaction(), "applied", client)
            site.trial("restores", f"a new key of that client on {client.sdk}", answer["code"], "ok")


async def http_keys_across_a_restore(cluster, load):
    """They have no time in them, and are sent to the same gateway again. An embedded one is lost with its replica, so none is sent there."""
    site = cluster.site
    await cluster.found(3)
    await load.start()
    worker = await load.worker("go", "later")
    works = [load.transaction(declared=False), load.job("later", declared=False, at_most_once=True)]
    async with load.at_rest():
        await load.try_at(cluster.door, kept := load.transaction())
        await load.await_end(kept)
        await cluster.back_up()
        for work in works:
            await load.try_at(cluster.door, work)
            await load.await_end(work)
        await restore_rightly(cluster, load)
        await cluster.await_ready(cluster.door)
        for what, work in {"a key from before the backup": kept, "a new key": load.transaction()}.items():
            site.trial("restores", what, (await load.try_at(cluster.door, work))["code"], "ok")
        for work in works if site.gateways else []:
            await load.try_at(cluster.door, work)
            await asyncio.sleep(1)
            site.trial(
                "restores", f"effects of a {work.noun} that was sent again", await effects(cluster, worker, work), 1
            )


async def restore_owns_up(cluster, load):
    """A damaged backup is refused. Jobs that were open are listed as lost, but for those that `--rerun-jobs` may run."""
    site, backup = cluster.site, cluster.site.data / "backup"
    await cluster.found(3)
    await load.start()
    worker, gate = await load.worker("python", "open"), site.data / "late-gate"
    options = {"at most once": {"at_most_once": True}, "last attempt": {"max_attempts": 1}, "retried": {}}
    jobs = {
        kind: load.job("open", declared=False, payload={"gate": str(gate)}, **each) for kind, each in options.items()
    }
    async with load.at_rest():
        await asyncio.gather(*(load.call("submit", job) for job in jobs.values()))
        await need("the jobs to start", lambda: len(worker.started) == len(jobs))
        await cluster.back_up()
        gate.touch()
        await asyncio.gather(*map(load.await_end, jobs.values()))
        size, damaged = backup.stat().st_size, site.data / "damaged"
        for offset in [0, size - 1, *site.rng.sample(range(size), 30)]:
            flip_bit(shutil.copy(backup, damaged), offset)
            code, _ = await command(site.options.gavel, "cluster", "verify", damaged, check=False)
            site.trial("backups", f"`verify` passes a flipped bit, at {offset} of {size}", code == 0, False)
        backup.rename(sound := site.data / "sound")
        damaged.rename(backup)
        site.trial("restores", "a damaged backup is restored", await cluster.restore(), False)
        sound.rename(backup)
        site.trial("restores", "a sound backup is restored", await cluster.restore(0, "--rerun-jobs"), True)
        site.trial("restores", "the shards serve the restored cluster", await serve_again(cluster, load), True)
        states = {kind: (await load.await_end(job)).get("state") for kind, job in jobs.items()}
        _, listing = await command(*cluster.admin_argv("job", "list", "--state", "lost"))
        for kind, job in jobs.items():
            found = [states[kind], len(worker.started[job.key]), f'"{job.key}"' in listing]
            wanted = ["succeeded", 2, False] if kind == "retried" else ["lost", 1, True]
            site.trial("restores", f"the state, starts and listing of an open job: {kind}", found, wanted)


INCIDENTS = [unanswered_keys_across_restores, http_keys_across_a_restore, restore_owns_up]
