"""The archive of finished keys: copied in parts, rotting everywhere at once, short of room, and expiring."""

import asyncio
import json
import os
import shutil
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from ..record import ballast, ending
from ..record.load import Work, timed_key
from ..record.site import command
from .clocks import serve_again
from .disks import SMALL_LOG, flip_bit
from .rig import queues
from .rig.cluster import Cluster
from .rig.load import Load
from .rig.scene import NotAsPlanned, need, until

PAGE, MIB = 4096, 1 << 20
# Expired keys are deleted a file at a time.
FILE_BYTES = 64 * MIB


async def _finish_jobs(load: Load, count: int) -> list[Work]:
    """Their keys carry no time, and their results take from a few bytes to several pages."""
    sizes = (load.rng.choice([4, 500, 10_000]) for _ in range(count))
    jobs = [load.job(payload={"text": load.rng.randbytes(size).hex()}) for size in sizes]
    await ending.each((("submit", job, "finished") for job in jobs), load.call, 16)
    return jobs


async def _send_again(load: Load, jobs: list[Work]) -> None:
    async def send(job: Work) -> None:
        order = {"do": "enqueue", "key": job.key, "wait": "finished", "deadline_ms": 20_000} | job.body
        answer = await load.rng.choice(list(load.clients.values())).ask(order)
        is_same = answer.get("result") == json.dumps(job.body["payload"]["text"])
        found = [answer.get("code"), answer.get("duplicate"), is_same]
        load.site.trial("archives", f"the error, `duplicate` and sameness of {job.key}", found, [None, True, True])

    await ending.each(((job,) for job in jobs), send, 16)


async def chain_of_backups_is_restored(cluster: Cluster, load: Load) -> None:
    """Each backup is asked of another replica. Two are taken under load, one of them from a rebuilt replica."""
    site = cluster.site
    first, rebuilt, last = await cluster.found(3, *SMALL_LOG)
    whole, second, third = (site.data / name for name in ("backup", "second", "third"))
    await load.start()

    async def back_up(name: str, *argv: Path | str) -> None:
        await need("a backup", lambda: cluster.admin("cluster", "backup", *argv, through=[name]))

    jobs = await _finish_jobs(load, 100)
    await back_up(first, whole)
    await cluster[rebuilt].wipe()
    jobs += await _finish_jobs(load, 300)
    await cluster.start(rebuilt)
    await cluster.await_ready(rebuilt)
    await back_up(rebuilt, second, "--since", whole)
    await cluster.fail_over()
    jobs += await _finish_jobs(load, 100)
    async with load.at_rest():
        await back_up(last, third, "--since", second)
        is_replaced = await cluster.admin("cluster", "backup", whole, "--since", second)
        site.trial("backups", "an incremental backup replaces an earlier one", is_replaced, False)
        for *chain, wanted in (
            (whole, second, third, "whole"),
            (second, third, "refused"),
            (third, "refused"),
            (whole, third, "refused"),
            (whole, third, second, "refused"),
        ):
            code, output = await command(site.options.gavel, "cluster", "verify", "--json", *chain, check=False)
            said = "refused" if code else "incremental" if json.loads(output)["incremental"] else "whole"
            site.trial("backups", f"what `verify` says of {chain}", said, wanted)
        whole.rename(aside := site.data / "aside")
        shutil.copy(second, whole)
        site.trial("restores", "a chain with no whole backup is restored", await cluster.restore(0, third), False)
        aside.rename(whole)
        site.trial("restores", "a chain with a gap is restored", await cluster.restore(0, third), False)
        site.trial("restores", "a whole chain is restored", await cluster.restore(0, second, third), True)
        site.trial("restores", "the shards serve the restored cluster", await serve_again(cluster, load), True)
        await _send_again(load, jobs)


async def keys_rot_on_every_replica(cluster: Cluster, load: Load) -> None:
    """Neighbouring pages rot, each on another replica, so none has a sound copy of all. Then each is restarted."""
    names = await cluster.found(3, *SMALL_LOG)
    await load.start()
    jobs = await _finish_jobs(load, 400)
    for place, name in enumerate(names):
        path = max(cluster[name].files("keys"), key=os.path.getsize)
        if len(pages := range(place, path.stat().st_size // PAGE - 1, 20)) < 10:
            raise NotAsPlanned("too few pages were written")
        for page in pages:
            flip_bit(path, page * PAGE + cluster.site.rng.randrange(PAGE))
    for name in names:
        await cluster.kill(name)
        await cluster.start(name)
        await cluster.await_ready(name)
    await _send_again(load, jobs)


async def _found_on_small_disks(cluster: Cluster, size: str, *flags: object) -> list[Path]:
    names = cluster.plan(3, *flags)
    disks = [cluster.site.disk / f"small-{name}" for name in names]
    for name, disk in zip(names, disks, strict=True):
        await command("mount", "--mkdir", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", disk)
        cluster[name].data = disk / name
    await cluster.format(*names)
    await cluster.start(*names)
    await cluster.open()
    return disks


async def a_burst_fills_every_disk(cluster: Cluster, load: Load) -> None:
    """Large jobs come as fast as they are answered. They must be refused before any replica stops, and still be run."""
    disks = await _found_on_small_disks(cluster, "1g", "--shelf-gib", 4)
    await load.start()
    payload, saved = {"padding": load.rng.randbytes(500_000).hex()}, []

    async def pour() -> None:
        while all(cluster[name].running for name in cluster.members):
            job = load.job("burst", declared=False, payload=payload)
            answer = await load.ask("PUT", f"/v1/jobs/{job.key}", job.body)
            if "code" not in answer:
                saved.append(job)
            elif answer["code"] == "overloaded" and "nearly full" in answer["detail"]:
                return

    async with load.at_rest():
        await asyncio.gather(*(pour() for _ in range(16)))
        await queues.workers_for(load, "burst")
        ends = await asyncio.gather(*(load.await_end(job, deadline_s=60) for job in saved))
        cluster.site.trial("room", "how saved jobs end", sorted({str(end.get("state")) for end in ends}), ["succeeded"])
        for disk in disks:
            await command("mount", "-o", "remount,size=6g", disk)
        await need("new work to be taken", partial(_new_work_gets, load, "ok"), 10)


async def _new_work_gets(load: Load, code: str) -> bool:
    return (await load.try_at(load.cluster.door, load.transaction()))["code"] == code


async def every_disk_is_nearly_full(cluster: Cluster, load: Load) -> None:
    """Under a twentieth of each is free, and then there is room again."""
    site, disks = cluster.site, await _found_on_small_disks(cluster, "512m", *SMALL_LOG)
    await load.start()
    jobs = await _finish_jobs(load, 20)
    new_work_gets = partial(_new_work_gets, load)

    async with load.at_rest():
        await load.call("submit", waiting := load.job("later"))
        fillers = [await asyncio.to_thread(ballast.fill, disk, 22 * MIB) for disk in disks]
        site.trial("room", "new work is refused", await until(lambda: new_work_gets("overloaded"), 10), True)
        await _send_again(load, jobs)
        await load.worker("go", "later")
        site.trial("room", "the end of an open job", (await load.await_end(waiting)).get("state"), "succeeded")
        for filler in fillers:
            filler.unlink()
        site.trial("room", "new work is taken again", await until(lambda: new_work_gets("ok"), 10), True)


async def expired_keys_leave_the_disk(cluster: Cluster, load: Load) -> None:
    """Timed keys fill three files, with a failover after each. Among them are keys and failed jobs that must stay."""
    site, names = cluster.site, await cluster.found(3, "--snapshot-every-mib", 8, "--log-mib", 64, key_retention_s=5)
    load.uses_timed_keys = False
    await load.start()
    await load.worker("go", "bulky")
    largest: dict[Path, int] = {}

    async def finish(payload: dict[str, str]) -> Work:
        job = load.job("bulky", timed_key(time.time(), load.rng), declared=False, payload=payload)
        await load.call("submit", job, "finished")
        return job

    async def fill(count: int) -> None:
        await ending.each((({"text": load.rng.randbytes(30_000).hex()},) for _ in range(count)), finish, 8)

    def size_of(name: str) -> int:
        sizes = {}
        for path in cluster[name].files("keys"):
            with suppress(FileNotFoundError):
                sizes[path] = path.stat().st_size
        largest.update(sizes)
        return sum(sizes.values())

    async def have_shrunk() -> bool:
        await fill(10)
        await asyncio.sleep(0.5)
        return max(map(size_of, names)) < 1.25 * FILE_BYTES

    async def state_at(name: str, job: Work) -> str | None:
        answer = await load.read_at(name, job)
        return answer["code"] if answer["code"] in ("not_found", "key_expired") else answer.get("state")

    kept, failed, expired = [], [], await finish({"text": "first"})
    for _ in range(3):
        await fill(570)
        kept += await _finish_jobs(load, 20)
        failed.append(await finish({"do": "give_up"}))
        await fill(570)
        for name in names:
            size_of(name)
        await cluster.fail_over()
    if sum(largest.values()) < 2.5 * FILE_BYTES * len(names):
        raise NotAsPlanned(f"only {sum(largest.values())} bytes of keys were seen")
    site.trial("retention", "every replica is down to about one file", await until(have_shrunk, 60), True)
    await cluster.crash()
    await _send_again(load, kept)
    for name in names:
        states = [await need("an answer", partial(state_at, name, job)) for job in failed]
        site.trial("failures", f"their states at {name}", states, ["failed"] * len(failed))
    site.trial("retention", "a repeat of a deleted key", (await load.call("submit", expired))["code"], "key_expired")


INCIDENTS = [
    expired_keys_leave_the_disk,
    chain_of_backups_is_restored,
    keys_rot_on_every_replica,
    every_disk_is_nearly_full,
    a_burst_fills_every_disk,
]
