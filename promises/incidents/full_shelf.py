"""Queues that want more than their share of the shelf, or of memory. Filling the smallest shelf takes 3 GB of disk."""

import asyncio
import time

from ..check.timing import RESUME_S
from ..record import ending
from ..record.load import Work
from . import schedules
from .rig import failovers, queues
from .rig.cluster import Cluster
from .rig.load import PADDING, Load
from .rig.scene import until
from .rig.sdks import SDKS

SHELF_MIB, BACKLOG_MIB, JOB_MIB = 1024, 32, 0.5
# A refusal that lasts this long is not just a wait for the disk.
FULL_S = 4


def _disk_mib(cluster: Cluster, name: str) -> float:
    return sum(path.stat().st_blocks for path in cluster[name].files("keys")) / 2048


async def _bystander(load: Load) -> None:
    """Single tries of small jobs on queues that are served and empty, since an SDK's retries would hide a refusal."""
    while not load.gate.exists():
        job = load.job(declared=False, payload={"padding": PADDING})
        answer = await load.ask("PUT", f"/v1/jobs/{job.key}", job.body)
        load.site.trial("bystanders", answer.get("detail", job.key), answer.get("code") == "overloaded", False)
        await asyncio.sleep(0.1)


async def the_shelf_fills(cluster: Cluster, load: Load) -> None:
    """One unserved queue gets half, and no more from new leaders. A second gets a quarter, and others go on."""
    site, first, second = cluster.site, schedules.QUEUE, "second"
    await cluster.found(3, "--shelf-gib", 1, "--backlog-mib", BACKLOG_MIB, "--snapshot-every-mib", 16, "--log-mib", 64)
    await load.start()
    load.spawn(_bystander(load))
    # Random, so that it cannot be stored in much less.
    payload = {"padding": load.rng.randbytes(int(JOB_MIB * 2**19)).hex()}
    saved: list[Work] = []

    async def fill(queue: str) -> None:
        while len(saved) * JOB_MIB < SHELF_MIB:
            job, since = load.job(queue, payload=payload), time.time()
            while (code := (await load.try_at(load.rng.choice(site.endpoints), job))["code"]) != "ok":
                since = since if code == "overloaded" else time.time()
                if time.time() - since > FULL_S:
                    return
                await asyncio.sleep(0.1)
            saved.append(job)

    async def expect_share(queue: str, share: float) -> None:
        await ending.each([(queue,)] * 6, fill, 6)
        mib = len(saved) * JOB_MIB
        site.trial("full shelf", f"{mib} MiB is {share} of it", abs(mib - share * SHELF_MIB) <= BACKLOG_MIB, True)

    async def is_blocked() -> bool:
        return bool((await queues.over_http(load, "GET", "/v1/schedules/blocked")).get("blocked"))

    await expect_share(first, 0.5)
    for harm in failovers.HARMS:
        await failovers.amid(cluster, harm, expect_share(first, 0.5))
    refusal = await load.ask("PUT", f"/v1/jobs/{load.new_key()}", {"queue": first, "payload": {"text": ""} | payload})
    found = refusal.get("code"), first in refusal.get("detail", ""), bool(refusal.get("retry_after_ms"))
    site.trial("full shelf", f"the code, queue and pause in {refusal}", found, ("overloaded", True, True))
    for sdk in SDKS:
        answer = await load.call("submit", load.job(first, payload=payload), client=load.clients[sdk], deadline_s=3)
        site.trial("full shelf", f"a new job on {sdk}", answer["code"], "overloaded", "outcome_unknown")
        answer = await load.call("submit", load.rng.choice(saved), client=load.clients[sdk])
        site.trial("full shelf", f"a repeat on {sdk}, with {answer}", answer.get("duplicate"), True)
    await expect_share(second, 0.75)

    async with schedules.ticking(load, "blocked", "x" * 8000, missed="all"):
        site.trial("full shelf", "a schedule says that it is blocked", await until(is_blocked, 10), True)
        await queues.workers_for(load, first)
        await load.worker("go", second)
        async with failovers.recurring(cluster):
            await ending.each(((job,) for job in saved), load.await_end, 8)
        await schedules.await_tick(load, "blocked", time.time())
    # These also bring about the snapshot that frees the disk.
    for _ in range(100):
        answer = await load.call("submit", load.job(first, payload=payload))
        site.trial("full shelf", "a new job once the queue has drained", answer["code"], "ok")
    await until(lambda: all(_disk_mib(cluster, name) < BACKLOG_MIB for name in cluster.members), 20)
    for name in cluster.members:
        mib = _disk_mib(cluster, name)
        site.trial("full shelf", f"{name} is down to {mib:.0f} MiB", mib < BACKLOG_MIB, True)


async def a_deep_queue_gets_many_workers(cluster: Cluster, load: Load) -> None:
    """They have slots for more of its jobs than memory holds, and those take a while. No node fails."""
    await cluster.found(3, *queues.SMALL_MEMORY)
    await load.start()
    gate = cluster.site.data / "slow-gate"
    jobs = [load.job("deep", payload={"padding": PADDING * 30, "gate": str(gate)}) for _ in range(100)]
    await ending.each(((load, job) for job in jobs), queues.save, 1)
    await queues.need_shelved(cluster, len(jobs) // 2)
    load.spawn(_bystander(load))
    await queues.workers_for(load, "deep")
    await asyncio.sleep(RESUME_S + 3)
    gate.touch()
    await ending.each(((job,) for job in jobs), load.await_end, 8)


INCIDENTS = [the_shelf_fills, a_deep_queue_gets_many_workers]
