"""Many jobs that are saved or changed by one call, as the leader fails."""

import asyncio
import itertools
from collections import Counter
from functools import partial

from ..record.load import Work
from .rig import failovers, queues
from .rig.cluster import Cluster
from .rig.load import Load
from .rig.queues import Json
from .rig.scene import need
from .rig.sdks import SDKS

WAYS, GROUP, LARGEST_BATCH = [*SDKS, "http"], 300, 1000


async def _group(load: Load, queue: str, prefix: str) -> list[Work]:
    payload = {"do": "give_up", "text": "as planned"}
    jobs = [load.job(queue, prefix + load.new_key(), declared=False, payload=payload) for _ in range(GROUP)]
    await queues.save(load, queues.batch_of(load, jobs))
    return jobs


async def _change(load: Load, via: str, action: str, query: Json) -> list[Work]:
    """Gives the jobs that matched too late to be taken. Only HTTP shows when that is."""
    if via in SDKS:
        await queues.order(load, f"{action}_jobs", via, **query)
        return []
    path = f"/v1/bulk/{action}"
    answer = await queues.over_http(load, "POST", path, query | {"limit": 0})
    latecomers = await _group(load, query["queue"], query["prefix"]) if action == "cancel" else []
    while page := answer["next_page"]:
        answer = await queues.over_http(load, "POST", path, query | {"limit": 40, "page": page})
    return latecomers


async def bulk_changes_across_failovers(cluster: Cluster, load: Load) -> None:
    """Each retry fails again at once, and most of the jobs that are cancelled are on the shelf."""
    site, turns = cluster.site, list(itertools.product(WAYS, failovers.HARMS))
    await cluster.found(3, *queues.SMALL_MEMORY)
    await load.start()
    workers = await queues.workers_for(load, "failing")
    failing, unserved = {"state": "failed", "queue": "failing"}, {"state": "waiting", "queue": "unserved"}
    filters = {"retry": failing, "dismiss": failing, "cancel": unserved, "leave": failing, "keep": unserved}
    jobs: dict[str, list[Work]] = {action: [] for action in filters}
    for turn, (action, query) in itertools.product(range(len(turns)), filters.items()):
        jobs[action] += await _group(load, query["queue"], f"{action}-{turn}-")
    await queues.await_empty(load, "failing")
    await queues.need_shelved(cluster, len(jobs["cancel"]))
    for turn, (via, harm) in enumerate(turns):
        queries = {each: filters[each] | {"prefix": f"{each}-{turn}-"} for each in ("retry", "dismiss", "cancel")}
        for action, spared in ("retry", "leave"), ("cancel", "keep"):
            dry: Json = {"prefix": f"{spared}-{turn}-", "dry_run": True}
            counted = await queues.order(load, f"{action}_jobs", **(dry | filters[spared]))
            site.trial("filters", f"what a dry run would {action}", counted["matched"], GROUP)
        changes = (_change(load, via, action, query) for action, query in queries.items())
        jobs["keep"] += itertools.chain(*await failovers.amid(cluster, harm, *changes))
    await queues.await_empty(load, "failing")
    for action, wanted in ("retry", 2), ("dismiss", 1), ("leave", 1):
        wrong = {job.key: count for job in jobs[action] if (count := queues.starts_of(workers, job)) != wanted}
        site.trial("filters", f"jobs to {action} that did not start {wanted} times", wrong, {})
    dead = [job.key for job in jobs["leave"]] + [f"{job.key}.retry" for job in jobs["retry"]]
    async with failovers.recurring(cluster):
        for via, (query, keys) in itertools.product(WAYS, [(failing, dead), (unserved, [j.key for j in jobs["keep"]])]):
            excess = Counter(await queues.listing(load, via, query["state"], query["queue"]))
            excess.subtract(keys)
            wrong = {key: count for key, count in excess.items() if count}
            site.trial("filters", f"{query['state']} jobs that {via} lists too often or too seldom", wrong, {})
    await queues.order(load, "cancel_jobs", state="waiting", queue="unserved")


async def largest_batches_across_failovers(cluster: Cluster, load: Load) -> None:
    """Transactions of a thousand jobs. Those over HTTP get one try, so some are never saved."""
    site, batches = cluster.site, {}
    await cluster.found(3, "--backlog-mib", 8, "--snapshot-every-mib", 1, "--log-mib", 2)
    await load.start()

    async def send(via: str) -> None:
        prefix = f"{load.new_key()}-"
        jobs = [load.job("batched", f"{prefix}{n}", declared=False) for n in range(LARGEST_BATCH)]
        batch = batches[prefix] = queues.batch_of(load, jobs)
        await asyncio.sleep(load.rng.uniform(0, 0.03))
        await (load.call("submit", batch, client=load.clients[via]) if via in SDKS else load.try_at(via, batch))

    async def watch() -> None:
        for _ in range(40):
            counts = await queues.over_http(load, "GET", "/v1/queues/batched")
            site.trial("batches", "jobs beyond whole batches", (counts["ready"] + counts["delayed"]) % LARGEST_BATCH, 0)

    for harm in failovers.HARMS * 2:
        await failovers.amid(cluster, harm, watch(), *map(send, [*SDKS, *site.endpoints]))
    await queues.need_shelved(cluster, LARGEST_BATCH)
    await cluster.crash()
    for prefix, batch in batches.items():
        is_saved = (await queues.over_http(load, "GET", f"/v1/transactions/{batch.key}")).get("state") == "committed"
        keys = await queues.listing(load, load.rng.choice(SDKS), "waiting", "batched", prefix)
        wanted = [job["key"] for job in batch.body["jobs"] if is_saved]
        site.trial("batches", f"the jobs of {batch.key}", [len(keys), keys == wanted], [len(wanted), True])
    await queues.order(load, "cancel_jobs", state="waiting", queue="batched")


async def plain_bulk_calls_repeat_and_overlap(cluster: Cluster, load: Load) -> None:
    """Each retry fails again at once, so a call that takes a job which failed after it began runs that job twice."""
    site = cluster.site
    await cluster.found(3)
    await load.start()
    workers = await queues.workers_for(load, "failing")

    async def to_the_end(action: str, query: Json, late_s: float = 0) -> None:
        await asyncio.sleep(late_s)
        while page := (await queues.over_http(load, "POST", f"/v1/bulk/{action}", query))["next_page"]:
            query = query | {"page": page}

    async def overlapping(query: Json) -> None:
        begun = await queues.over_http(load, "POST", "/v1/bulk/retry", query | {"limit": 0})
        query = query | {"page": begun["next_page"]}
        await asyncio.gather(*(to_the_end("retry", query, late_s) for late_s in (0, 0.01, 0.03, 0.1)))
        await queues.await_empty(load, "failing")
        await to_the_end("retry", query)

    async def with_no_page(harm: failovers.Harm, query: Json) -> None:
        await failovers.amid(cluster, harm, load.ask("POST", "/v1/bulk/retry", query))

    for turn, retry in enumerate([overlapping] * 3 + [partial(with_no_page, harm) for harm in failovers.HARMS]):
        jobs = [job for _ in range(5) for job in await _group(load, "failing", f"turn-{turn}-")]
        await queues.await_empty(load, "failing")
        await retry({"state": "failed", "queue": "failing", "prefix": f"turn-{turn}-"})
        await queues.await_empty(load, "failing")
        most = max(queues.starts_of(workers, job) for job in jobs)
        # The one try of a call with no page may have been refused.
        site.trial("filters", f"the most starts of a job in turn {turn}", most, 2, *[1] * (retry is not overlapping))

    await queues.order(load, "limit_running", queue="busy", max_running=20)
    busy = await queues.workers_for(load, "busy")
    jobs = [load.job("busy", declared=False, payload={"gate": str(load.gate)}) for _ in range(GROUP)]
    await queues.save(load, queues.batch_of(load, jobs))
    await need("20 jobs to run", lambda: sum(len(worker.started) for worker in busy) == 20)
    await to_the_end("cancel", {"state": "running", "queue": "busy", "limit": 5})
    left = await queues.over_http(load, "GET", "/v1/queues/busy")
    site.trial("filters", "jobs left once 20 that ran are cancelled", left["ready"] + left["running"], GROUP - 20)


INCIDENTS = [plain_bulk_calls_repeat_and_overlap, bulk_changes_across_failovers, largest_batches_across_failovers]
