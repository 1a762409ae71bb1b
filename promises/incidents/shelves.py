"""Queues that are ten times too deep for memory."""

import asyncio
import time
from collections import Counter
from datetime import UTC, datetime

from ..record import ending
from ..record.load import Work
from .clocks import serve_again
from .rig import failovers, queues
from .rig.cluster import Cluster
from .rig.load import PADDING, Load
from .rig.scene import need, until
from .rig.sdks import SDKS

QUEUE, PRIORITIES, WAVE = "deep", (2, 1, 0), 90


def _job(load: Load, queue: str = QUEUE, **options: object) -> Work:
    key = f"{load.rng.choice('ab')}-{load.new_key()}"
    job: Work = load.job(queue, key, payload={"text": key, "padding": PADDING}, **options)
    return job


async def _save(load: Load, jobs: list[Work]) -> list[Work]:
    await ending.each(((load, job) for job in jobs), queues.save, 30)
    return jobs


async def _meddle(load: Load, jobs: list[Work]) -> None:
    """Reads, repeats and cancels some, while the queue is listed in every way."""
    calls = [(load.rng.choice(["get", "submit", "cancel"]), job) for job in load.rng.sample(jobs, 60)]
    listings = (queues.listing(load, via, "waiting", QUEUE, load.rng.choice(["", "a-"])) for via in [*SDKS, "http"])
    await asyncio.gather(ending.each(calls, load.call, 2), *listings)


async def shelved_jobs_outlive_their_replicas(cluster: Cluster, load: Load) -> None:
    """They are saved, listed and drained as leaders fail. In between, each replica in turn loses its disk."""
    site, rng, names = cluster.site, load.rng, await cluster.found(3, *queues.SMALL_MEMORY)
    await load.start()
    waves: list[list[Work]] = []
    async with failovers.recurring(cluster):
        for _ in range(24):
            waves.append(await _save(load, [_job(load, priority=rng.choice(PRIORITIES)) for _ in range(WAVE)]))
            await asyncio.sleep(0.15)
        await _meddle(load, jobs := [job for wave in waves for job in wave])
    await queues.need_shelved(cluster, len(jobs) * 3 // 4)
    times = [datetime.fromtimestamp(int(time.time()) + rng.randrange(10, 25), UTC) for _ in range(150)]
    later = [_job(load, "later", run_at=each.isoformat()) for each in times]
    later += [_job(load, "later", delay_ms=rng.randrange(10_000, 25_000)) for _ in range(150)]
    await _save(load, later)
    await load.worker("go", "later")
    for name in names:
        await cluster[name].wipe()
        await cluster.start(name)
        await cluster.await_ready(name)
        await cluster.lead(name)
        await _meddle(load, jobs)
    await cluster.crash()
    await queues.note_lull(load, QUEUE)

    await queues.order(load, "limit_rate", queue=QUEUE, max_per_s=60)
    await queues.workers_for(load, QUEUE)
    for harm in failovers.HARMS:
        await failovers.amid(cluster, harm, _meddle(load, jobs))
    await queues.order(load, "pause_queue", queue=QUEUE)
    await queues.note_lull(load, QUEUE)
    await queues.order(load, "limit_rate", queue=QUEUE, max_per_s=None)
    async with failovers.recurring(cluster):
        await queues.order(load, "resume_queue", queue=QUEUE)
        await ending.each(((job,) for job in jobs + later), load.await_end, 32)
    turns = [[job.key for job in wave if job.body["priority"] == each] for each in PRIORITIES for wave in waves]
    site.note("turns", turns=turns)
    for job in rng.sample(jobs + later, 200):
        if (answer := await queues.over_http(load, "GET", f"/v1/jobs/{job.key}")).get("state") == "succeeded":
            site.trial("shelves", "the text that a job's handler found in its payload", answer["result"], job.key)


async def shelved_jobs_are_restored(cluster: Cluster, load: Load) -> None:
    """From a whole backup and an incremental one, with `--rerun-jobs`. Some were cancelled between the two."""
    site = cluster.site
    await cluster.found(3, *queues.SMALL_MEMORY)
    await load.start()

    async def fill() -> list[Work]:
        return await _save(load, [_job(load, may_fail=True, at_most_once=n % 5 == 0) for n in range(900)])

    async with load.at_rest():
        jobs = await fill()
        await cluster.back_up()
        async with failovers.recurring(cluster):
            jobs += await fill()
            cancelled = load.rng.sample(jobs, 200)
            await ending.each((("cancel", job) for job in cancelled), load.call, 4)
        await queues.need_shelved(cluster, len(jobs) // 2)
        await cluster.insist("cluster", "backup", rest := site.data / "rest", "--since", site.data / "backup")
        site.trial("restores", "a sound chain is restored", await cluster.restore(0, rest, "--rerun-jobs"), True)
        await need("the restored cluster", lambda: serve_again(cluster, load))
        wanted = {job.key: ("lost", 0) if job.body["at_most_once"] else ("succeeded", 1) for job in jobs}
        wanted |= {job.key: ("cancelled", 0) for job in cancelled}
        async with failovers.recurring(cluster):
            workers = await queues.workers_for(load, QUEUE)
            await until(lambda: all(queues.starts_of(workers, job) >= wanted[job.key][1] for job in jobs), 40)

        async def expect(job: Work) -> None:
            found = (await load.await_end(job)).get("state"), queues.starts_of(workers, job)
            site.trial("shelves", f"the state and starts of {job.key}", found, wanted[job.key])

        await ending.each(((job,) for job in jobs), expect, 32)
        lost = Counter(key for key, (state, _) in wanted.items() if state == "lost")
        site.trial("shelves", "the lost jobs", Counter(await queues.listing(load, "http", "lost", QUEUE)), lost)


INCIDENTS = [shelved_jobs_outlive_their_replicas, shelved_jobs_are_restored]
