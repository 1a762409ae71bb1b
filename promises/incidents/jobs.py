"""What a job's options promise, and what `gavel worker` does for its programs, while leaders fail."""

import asyncio
import signal
import time
from itertools import pairwise, product
from pathlib import Path

from ..check.timing import RESUME_S
from ..record.nodes import Node
from .rig import harms
from .rig.cluster import HUNG_MS
from .rig.load import DEADLINE_S
from .rig.scene import need, until
from .rig.sdks import SDKS

# Those of every agent's worker.
SLOTS = 16


async def priorities_slots_and_backoff(cluster, load):
    site = cluster.site
    await cluster.found()
    await load.start()
    priorities = site.rng.sample(range(3 * SLOTS), 3 * SLOTS)
    queues = {sdk: [load.job(sdk, priority=n, payload={"gate": str(load.gate)}) for n in priorities] for sdk in SDKS}
    await asyncio.gather(*(load.call("submit", job) for jobs in queues.values() for job in jobs))
    failer = await load.worker("python", "failing")
    failing = load.job(failer.queue, may_fail=True, payload={"do": "fail"}, max_attempts=3, backoff_ms=1500)
    await load.call("submit", failing)
    await cluster.fail_over()
    workers = [await load.worker(sdk, sdk) for sdk in SDKS]
    await need("full workers", lambda: all(len(worker.started) >= SLOTS for worker in workers))
    await cluster.fail_over()
    await load.await_end(failing)
    for worker in workers:
        started = sorted(job.body["priority"] for job in queues[worker.sdk] if job.key in worker.started)
        site.trial("order", f"the priorities that {worker.name} has started", started, sorted(priorities)[-SLOTS:])
    waits = [later - earlier for earlier, later in pairwise(failer.started[failing.key])]
    site.trial(
        "order", f"waits of {waits}, for 1.5 s and 3 s", len(waits) == 2 and waits[0] > 1.5 and waits[1] > 3, True
    )


async def job_is_retried_by_many_hands(cluster, load):
    """All at once, as the leader stalls."""
    site = cluster.site
    await cluster.found()
    await load.start()
    worker = await load.worker("rust", "failing")
    job = load.job(worker.queue, may_fail=True, payload={"do": "give_up"})
    await load.call("submit", job, "finished")
    # With no worker the retry stays open, so no hand has cause to retry that in turn.
    await worker.kill()

    async def retry(after_s=0):
        await asyncio.sleep(after_s)
        began, is_done = (
            time.time(),
            await cluster.admin("job", "retry", job.key, "--timeout", "8s", through=site.endpoints),
        )
        site.trial("commands", "`job retry` ends within 5 s, given a majority", time.time() - began <= RESUME_S, True)
        return is_done

    leader, retries = await cluster.leader(), asyncio.gather(*(retry(n / 200) for n in range(40)))
    await asyncio.sleep(0.1)
    async with harms.paused(cluster, leader):
        await retries
    await need("a retry to succeed", retry)
    load.job(worker.queue, key=f"{job.key}.retry", may_fail=True)
    worker = await load.worker("rust", "failing")
    worker.retries[job.key] = f"{job.key}.retry"
    await asyncio.sleep(3)
    starts = {key: len(times) for key, times in worker.started.items()}
    site.trial("retries", "the starts since the first job's", starts, {job.key: 1})


async def retries_by_hand_lose_their_majority(cluster, load):
    """Each job is retried once, as the leader fails and then the others' disks. An exit code must speak for every copy."""
    site = cluster.site
    names = await cluster.found()
    await load.start()
    worker = await load.worker("rust", "failing")
    failing = {"may_fail": True, "payload": {"do": "give_up"}}

    async def retry(job, after_s):
        await asyncio.sleep(after_s)
        again = load.job(worker.queue, key=f"{job.key}.retry", **failing)
        worker.retries[job.key] = again.key
        await load.submit_by_command(again, ["job", "retry", job.key], 2)

    for harm, sync_ms in product([harms.cut_off, harms.deaf, harms.paused], [400, HUNG_MS]):
        jobs = [load.job(worker.queue, **failing) for _ in range(40)]
        await asyncio.gather(*(load.call("submit", job, "finished") for job in jobs))
        leader, retries = await cluster.leader(), asyncio.gather(*(retry(job, n / 100) for n, job in enumerate(jobs)))
        await asyncio.sleep(0.05)
        with site.outage():
            async with harm(cluster, leader):
                # The second copies are sent after 0.5 s.
                await asyncio.sleep(0.4)
                with cluster.slow_disks(sync_ms, *(name for name in names if name != leader)):
                    await retries
        await cluster.await_ready(*names)
        await asyncio.sleep(1)


async def programs_end_with_their_attempts(cluster, load):
    """They are cancelled, time out, or lose their worker. One whose worker is asked to stop must finish."""
    site, folder = cluster.site, cluster.site.data / "ticks"
    folder.mkdir()
    await cluster.found()
    await load.start()
    workers, jobs = {}, {}
    for fate in "cancelled", "timed-out", "killed", "stopped":
        argv = [site.options.gavel, "worker", "--queue", fate, *site.reach("worker", site.endpoints), "--"]
        workers[fate] = Node(site, fate, [*argv, "sh", Path(__file__).with_name("ticking.sh"), folder])
        await workers[fate].start()
        options = {"timeout_ms": 2000} if fate == "timed-out" else {}
        jobs[fate] = load.job(fate, declared=False, max_attempts=2 if fate == "killed" else 1, **options)
        jobs[fate].body["payload"] = 6 if fate == "stopped" else 60
        await load.call("submit", jobs[fate])
    await need("the programs to start", lambda: all((folder / job.key).exists() for job in jobs.values()))

    workers["stopped"].is_stopping = True
    workers["stopped"].signal(signal.SIGTERM)
    await asyncio.gather(cluster.fail_over(), workers["killed"].kill(), load.call("cancel", jobs["cancelled"]))
    freeing = asyncio.create_task(load.is_freed(jobs["killed"], DEADLINE_S))
    states = {fate: (await load.await_end(job)).get("state") for fate, job in jobs.items()}
    site.trial("programs", "a killed worker's job is freed", await freeing, True)
    wanted = {"cancelled": "cancelled", "timed-out": "failed", "killed": "cancelled", "stopped": "succeeded"}
    site.trial("programs", "how the jobs ended", states, wanted)
    await until(lambda: not workers["stopped"].running, 5)
    site.trial("stops", "the exit code of a worker", workers["stopped"].process.returncode, 0)

    await asyncio.sleep(2)
    sizes = {fate: (folder / job.key).stat().st_size for fate, job in jobs.items()}
    await asyncio.sleep(1)
    for fate, job in jobs.items():
        goes_on = (folder / job.key).stat().st_size > sizes[fate]
        site.trial("programs", f"a process outlives the attempt that was {fate}", goes_on, False)


INCIDENTS = [
    retries_by_hand_lose_their_majority,
    priorities_slots_and_backoff,
    programs_end_with_their_attempts,
    job_is_retried_by_many_hands,
]
