"""Concurrency keys and queues' limits, while leaders fail."""

import asyncio
import time

from ..record import ending
from ..record.load import Work, part
from .rig import failovers, queues
from .rig.cluster import Cluster
from .rig.load import PADDING, SHARDS, Load
from .rig.queues import Json
from .rig.sdks import SDKS

LINES, LINE_LENGTH = 30, 50


def _line(load: Load, name: str, limit: int) -> list[Work]:
    """One key's jobs, on any queues and with any priorities. Some fail, snooze, or finish with a transaction."""
    rng, jobs, completion = load.rng, [], None
    for _ in range(LINE_LENGTH):
        key = load.new_key()
        unusual: list[Json] = [{"do": "fail"}, {"do": "give_up"}, {"do": "snooze", "delay_ms": 20}]
        unusual.append({"do": "finish", "parts": [part(shard, key, 1) for shard in SHARDS]})
        way = rng.choice(unusual) if rng.random() < 0.3 else {}
        options = {"concurrency_key": name, "concurrency_limit": limit, "priority": rng.randrange(3)}
        options |= {"max_attempts": 2, "backoff_ms": 50} if way.get("do") == "fail" else {}
        payload = {"text": "as planned", "padding": PADDING} | way | queues.gate_of(load, key)
        jobs.append(load.job(f"keyed-{rng.choice(SDKS)}", key, may_fail=bool(way), payload=payload, **options))
        if completion and limit == 1:
            load.parents[key] = completion
        completion = Work("transaction", key, {}, SHARDS) if "parts" in way else None
    return jobs


async def _join(load: Load, name: str, limit: int) -> list[Work]:
    """Saves them one after another, alone or a few in a transaction."""
    rest = jobs = _line(load, name, limit)
    while rest:
        count = load.rng.choice([1, 1, 4])
        await queues.save(load, rest[0] if count == 1 else queues.batch_of(load, rest[:count]))
        rest = rest[count:]
        await asyncio.sleep(load.rng.uniform(0, 0.2))
    load.site.note("line", limit=limit, keys=[job.key for job in jobs])
    return jobs


async def _fill_lines(load: Load) -> list[Work]:
    lines = await asyncio.gather(*(_join(load, f"parcel-{n}", 1 if n % 3 else 3) for n in range(LINES)))
    return [job for place in zip(*lines, strict=True) for job in place]


async def _serve_lines(load: Load) -> None:
    for sdk in SDKS:
        queues.release_soon(load, await load.worker(sdk, f"keyed-{sdk}"), 0.25)


async def _await_ends(load: Load, jobs: list[Work]) -> None:
    await ending.each(((job,) for job in jobs), load.await_end, 16)


async def keyed_jobs_across_failovers(cluster: Cluster, load: Load) -> None:
    """They run while more are being saved."""
    await cluster.found(3)
    await load.start()
    await _serve_lines(load)
    async with failovers.recurring(cluster):
        await _await_ends(load, await _fill_lines(load))


async def keyed_jobs_on_the_shelf(cluster: Cluster, load: Load) -> None:
    """No worker comes until all have been saved, and a replica that was wiped leads."""
    *_, last = await cluster.found(3, *queues.SMALL_MEMORY)
    await load.start()
    async with failovers.recurring(cluster):
        jobs = await _fill_lines(load)
    await queues.need_shelved(cluster, len(jobs) // 2)
    await cluster[last].wipe()
    await cluster.start(last)
    await cluster.lead(last)
    await _serve_lines(load)
    await asyncio.sleep(2)
    await cluster.crash()
    async with failovers.recurring(cluster):
        await _await_ends(load, jobs)


async def queues_keep_their_limits(cluster: Cluster, load: Load) -> None:
    """One has `max_running` and one `max_per_s`, through failovers, an outage and a pause."""
    site, most, per_s = cluster.site, 4, 20
    await cluster.found(3)
    await load.start()
    await queues.order(load, "limit_running", queue="narrow", max_running=most)
    await queues.order(load, "limit_rate", queue="slow", max_per_s=per_s)
    keys = [load.new_key() for _ in range(600)]
    narrow = [load.job("narrow", key, payload=queues.gate_of(load, key)) for key in keys]
    # They fail, since a dead letter is listed with the time of its start.
    slow = [load.job("slow", may_fail=True, payload={"do": "give_up"}) for _ in range(400)]
    await ending.each(((load, job) for job in narrow + slow), queues.save, 16)
    began = time.time()
    await queues.workers_for(load, "slow")
    for sdk in SDKS:
        queues.release_soon(load, await load.worker(sdk, "narrow"), 0.15)
    async with failovers.recurring(cluster):
        await asyncio.sleep(5)
    with site.outage():
        with cluster.paused(*cluster.members):
            await asyncio.sleep(2)
        await cluster.await_ready(*cluster.members)
    await asyncio.sleep(1)
    both = "narrow", "slow"
    await failovers.amid(
        cluster, load.rng.choice(failovers.HARMS), *(queues.order(load, "pause_queue", queue=each) for each in both)
    )
    await asyncio.gather(*(queues.note_lull(load, each) for each in both))
    paused_at = time.time()
    await cluster.fail_over()
    await cluster.crash()
    await asyncio.sleep(1)
    for each in both:
        site.note("pause", queue=each, began=paused_at)
        await queues.order(load, "resume_queue", queue=each)
    async with failovers.recurring(cluster):
        await _await_ends(load, narrow + slow)
    site.note("max_running", queue="narrow", most=most)
    failed = await queues.over_http(load, "GET", "/v1/jobs?state=failed&queue=slow&limit=1000")
    times = sorted(job["details"]["started_at_ms"] / 1000 for job in failed["jobs"])
    site.note("max_per_s", queue="slow", per_s=per_s, began=began, times=times)


INCIDENTS = [keyed_jobs_on_the_shelf, keyed_jobs_across_failovers, queues_keep_their_limits]
