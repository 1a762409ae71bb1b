"""How an incident fills, lists and watches a queue."""

import asyncio
import time
from collections.abc import Callable
from typing import Any
from urllib.parse import urlencode

from ...record.load import Work
from .cluster import Cluster
from .load import DEADLINE_S, Load
from .scene import NotAsPlanned, need
from .sdks import SDKS, Agent

Json = dict[str, Any]
# Half a mebibyte of jobs stay in memory, and the log is soon cut.
SMALL_MEMORY = "--backlog-mib", 2, "--snapshot-every-mib", 1, "--log-mib", 2
NO_SHELF = "--shelf-gib", 0
# Filling it takes 1 GB of disk for each replica.
SMALLEST_SHELF = "--shelf-gib", 1, "--snapshot-every-mib", 16, "--log-mib", 64


async def try_order(load: Load, do: str, sdk: str | None = None, **fields: object) -> Json:
    client = load.clients[sdk or load.rng.choice(SDKS)]
    answer: Json = await client.ask({"do": do, "deadline_ms": DEADLINE_S * 1000} | fields)
    return answer


async def order(load: Load, do: str, sdk: str | None = None, **fields: object) -> Json:
    """A call of an SDK without which the incident cannot go on."""
    if "code" in (answer := await try_order(load, do, sdk, **fields)):
        raise NotAsPlanned(f"{do} on {sdk} gave {answer}")
    return answer


async def over_http(load: Load, method: str, path: str, body: Json | None = None) -> Json:
    """Tries any endpoints, until one does it or finds no such key."""

    async def attempt() -> Json | None:
        answer: Json = await load.ask(method, path, body)
        return answer if answer.get("code") in (None, "not_found") else None

    found: Json = await need(f"{method} {path}", attempt)
    return found


def batch_of(load: Load, jobs: list[Work]) -> Work:
    batch: Work = load.transaction([], jobs=[job.body | {"key": job.key} for job in jobs])
    return batch


async def save(load: Load, work: Work) -> None:
    if (answer := await load.call("submit", work))["code"] != "ok":
        raise NotAsPlanned(f"{work.key} got {answer}")


async def fill(load: Load, new_work: Callable[[], Work], name: str) -> None:
    """Submits work until that queue or shard is refused by name. Any other refusal is a wait for the disk.
    It goes over HTTP, since an SDK would spend its whole process's retries on these."""
    for _ in range(3000):
        work, began = new_work(), time.time()
        answer = await load.ask("PUT", f"/v1/{work.noun}s/{work.key}?wait=saved", work.body, load.cluster.door)
        code = load.note_call("submit", work, load.cluster.door, "http", began, answer)["code"]
        if code in ("overloaded", "shard_unavailable") and name in answer["detail"]:
            load.site.note("filled", detail=answer["detail"])
            return
        await asyncio.sleep(0 if code == "ok" else 0.05)
    raise NotAsPlanned(f"{name} never filled")


async def listing(load: Load, via: str, state: str, queue: str, prefix: str = "") -> list[str]:
    """Every page, through an SDK or `http`. Over HTTP the pages are small, and each may come from another endpoint."""
    began, query = time.time(), {"state": state, "queue": queue} | ({"prefix": prefix} if prefix else {})
    if via in SDKS:
        jobs = (await order(load, "iter_jobs", via, **query))["results"] or []
    else:
        jobs, page = [], {"limit": "70"}
        while True:
            answer = await over_http(load, "GET", f"/v1/jobs?{urlencode(query | page)}")
            jobs += answer["jobs"]
            if not answer["next_page"]:
                break
            page["page"] = answer["next_page"]
            await asyncio.sleep(0.03)
    keys = [job["key"] for job in jobs]
    load.site.note("listed", began=began, via=via, state=state, queue=queue, prefix=prefix, keys=keys)
    return keys


async def await_empty(load: Load, queue: str) -> None:
    async def is_empty() -> bool:
        counts = await over_http(load, "GET", f"/v1/queues/{queue}")
        return not any(counts[state] for state in ("ready", "delayed", "running"))

    await need(f"{queue} to empty", is_empty, 60)


async def note_lull(load: Load, queue: str) -> None:
    """For a queue that is paused or unserved: every attempt that it has started is now in the record."""

    async def is_still() -> bool:
        return not (await order(load, "get_queue", queue=queue)).get("running")

    await need(f"{queue} to come to rest", is_still)
    await asyncio.sleep(0.5)
    load.site.note("lull", queue=queue)


async def need_shelved(cluster: Cluster, count: int) -> None:
    async def has_enough() -> bool:
        found = await cluster.metric(await cluster.leader(), "gavel_shelved_jobs")
        cluster.site.note("shelved", count=found)
        return bool(found and found >= count)

    await need(f"{count} jobs to be on the shelf", has_enough)


async def workers_for(load: Load, queue: str) -> list[Agent]:
    return [await load.worker(sdk, queue) for sdk in SDKS]


def starts_of(workers: list[Agent], job: Work) -> int:
    return sum(len(worker.started.get(job.key, [])) for worker in workers)


def gate_of(load: Load, key: str) -> Json:
    """The part of a payload that keeps a job running until `release_soon` lets it end."""
    return {"gate": str(load.site.data / f"gate-{key}")}


def release_soon(load: Load, worker: Agent, longest_s: float) -> None:
    """A job surely runs from its recorded start until its recorded release, however late the recorder is."""
    earlier = worker.on_start

    def release(key: str) -> None:
        load.site.note("release", key=key)
        (load.site.data / f"gate-{key}").touch()

    def on_start(key: str) -> None:
        earlier(key)
        asyncio.get_running_loop().call_later(load.rng.uniform(0, longest_s), release, key)

    worker.on_start = on_start
