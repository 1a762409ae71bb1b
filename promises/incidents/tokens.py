"""Teams that share a cluster, each with tokens of its own."""

import asyncio
import time
from collections import Counter

from ..record import ending
from ..record.load import Work
from ..record.site import command
from .rig import failovers, queues
from .rig.cluster import Cluster
from .rig.http_worker import PASSING
from .rig.load import PADDING, Load
from .rig.queues import Json
from .rig.scene import NotAsPlanned, need, until
from .rig.sdks import SDKS, Agent

LIMIT = "--queue", "invoices", "--queue", "billing-*"
OWN, FOREIGN = ["invoices", "billing-eu"], ["invoices-eu", "billing", "Invoices"]
FLOODERS, FLOOD_PADDING, FLOOD_S = 100, "x" * 200_000, 5


async def create_token(cluster: Cluster, file: str, role: str, name: str, *flags: str) -> str:
    site = cluster.site
    argv = ["token", "create", "--role", role, "--name", name, "--out", site.credentials / f"{file}.token", *flags]
    await command(site.options.gavel, *argv, "--authority", site.credentials)
    return site.token(file)


class Holder:
    """A limited admin's token, on one SDK and over HTTP. Each call is repeated until its answer is definite."""

    def __init__(self, load: Load, client: Agent, token: str) -> None:
        self.load, self.client, self.token = load, client, token

    async def ask(self, do: str, **fields: object) -> Json:
        """`do` is an agent's call, or a method and a path."""

        async def attempt() -> list[Json]:
            if " " in do:
                method, path = do.split()
                answer = await self.load.ask(method, path, fields or None, token=self.token)
            else:
                answer = await self.client.ask({"do": do, "deadline_ms": 10_000} | fields)
            return [] if answer.get("code") in PASSING or answer.get("kind") == "unknown" else [answer]

        return (await need(f"an answer to {do}", attempt))[0]

    def expect(self, what: str, got: object, *wanted: object) -> None:
        self.load.site.trial("queue tokens", f"{what}, beside or on {self.client.sdk}", got, *wanted)

    async def gets(self, code: str, do: str, **fields: object) -> None:
        self.expect(f"{do} {fields}"[:200], (await self.ask(do, **fields)).get("code", "ok"), code)

    async def try_job(self, job: Work) -> None:
        for do in "get_job", "cancel_job", "retry_job", "dismiss_job":
            await self.gets("forbidden", do, key=job.key)
        for do in "GET {}", "GET {}/history", "POST {}/cancel", "POST {}/retry", "POST {}/dismiss":
            await self.gets("forbidden", do.format(f"/v1/jobs/{job.key}"))
        await self.gets("forbidden", "enqueue", key=job.key, **job.body)
        answer = await self.ask("enqueue", key=job.key, **job.body | {"queue": OWN[0]})
        self.expect(f"{job.key} on its own queue", answer.get("code"), "key_reused", "forbidden")

    async def try_queue(self, queue: str) -> None:
        own, other = (self.load.job(each, declared=False) for each in (OWN[0], queue))
        await self.gets("forbidden", "enqueue", key=other.key, **other.body)
        await self.gets("forbidden", f"PUT /v1/jobs/{other.key}", **other.body)
        await self.gets("forbidden", "transact", key=own.key, jobs=[j.body | {"key": j.key} for j in (own, other)])
        for job in own, other:
            await self.gets("not_found", "get_job", key=job.key)
        for do in "get_queue", "pause_queue":
            await self.gets("forbidden", do, queue=queue)
        await self.gets("forbidden", f"PUT /v1/queues/{queue}", paused=True)

    async def try_the_rest(self) -> None:
        await self.gets("forbidden", "put_schedule", name="own", cron="@daily", job={"queue": OWN[0], "payload": {}})
        for path in "/v1/schedules", "/v1/cluster", "/v1/shards", "/v1/transactions", "/metrics":
            await self.gets("forbidden", f"GET {path}")
        listed = {queue["name"] for queue in (await self.ask("list_queues"))["results"]}
        self.expect("the queues", sorted(listed), sorted(OWN))
        workers = (await self.ask("GET /v1/workers"))["workers"]
        self.expect("others' workers", [each for each in workers if set(each["queues"]) - set(OWN)], [])

    async def lists(self, state: str, jobs: list[Work]) -> None:
        listed = (await self.ask("iter_jobs", state=state))["results"] or []
        self.expect(f"the {state} jobs", sorted(job["key"] for job in listed), sorted(job.key for job in jobs))


def _on(names: list[str], jobs: list[Work]) -> list[Work]:
    return [job for job in jobs if job.body["queue"] in names]


async def _jobs_in_every_state(cluster: Cluster, load: Load) -> dict[str, list[Work]]:
    names = OWN + FOREIGN
    jobs = {
        "succeeded": [load.job(queue) for queue in names],
        "failed": [load.job(queue, may_fail=True, payload={"do": "give_up"}) for queue in names],
        "waiting": [load.job(queue, declared=queue in FOREIGN, payload={"padding": PADDING}) for queue in names * 150],
    }
    workers = [await load.worker("go", queue) for queue in names]
    await asyncio.gather(*(load.call("submit", job, "finished") for job in jobs["succeeded"] + jobs["failed"]))
    for worker in workers:
        worker.may_exit = True
        worker.process.terminate()
        await worker.process.wait()
    await ending.each(((load, job) for job in jobs["waiting"]), queues.save, 30)
    await queues.need_shelved(cluster, len(jobs["waiting"]) // 3)
    return jobs | {"running": [await load.hold(await load.worker("rust", "busy"))]}


async def tokens_keep_to_their_queues(cluster: Cluster, load: Load) -> None:
    """As leaders fail, one team tries every call on jobs of every state in queues named almost like its own."""
    site = cluster.site
    cluster.secure()
    await cluster.found(3, *queues.SMALL_MEMORY)
    await load.start()
    token = await create_token(cluster, "billing", "admin", "billing", *LIMIT)
    await create_token(cluster, "billing-worker", "worker", "worker-*", *LIMIT)
    holders = [Holder(load, await load.client(sdk, token="billing"), token) for sdk in load.rng.sample(SDKS, 3)]
    jobs = await _jobs_in_every_state(cluster, load)

    async def trespass(holder: Holder, queue: str) -> None:
        worker = await load.worker(holder.client.sdk, queue, token="billing-worker")
        worker.may_exit = True
        for job in jobs["running"] + _on([queue], jobs["succeeded"] + jobs["failed"] + jobs["waiting"][::17]):
            await holder.try_job(job)
            await holder.try_queue(load.rng.choice(FOREIGN))
            await asyncio.sleep(0.4)
        await holder.try_the_rest()
        for state in "waiting", "running", "failed":
            await holder.lists(state, _on(OWN, jobs[state]))
        has_stopped = await until(lambda: worker.process.returncode is not None, 20)
        holder.expect(f"a worker for {queue} stops, having started", (has_stopped, worker.started), (True, {}))

    async with failovers.recurring(cluster):
        await asyncio.gather(*map(trespass, holders, FOREIGN))
        await holders[0].gets("ok", "cancel_jobs", state="running", all=True)
        await holders[1].gets("ok", "cancel_jobs", state="waiting", all=True)
        await holders[2].gets("ok", "dismiss_jobs", state="failed", all=True)
    admin = Holder(load, await load.client("rust", token="admin"), cluster.client.admin_token)
    for queue in OWN + FOREIGN:
        for state in "waiting", "failed":
            left = (await admin.ask("iter_jobs", state=state, queue=queue))["results"] or []
            wanted = sorted(job.key for job in _on([queue], jobs[state]) if queue in FOREIGN)
            site.trial("queue tokens", f"{state} in {queue} at the end", sorted(job["key"] for job in left), wanted)
    for queue in OWN + FOREIGN:
        await load.worker(load.rng.choice(SDKS), queue, token="billing-worker" if queue in OWN else None)
    for holder in holders:
        for queue in OWN:
            answer = await load.call("submit", load.job(queue), "finished", holder.client)
            holder.expect(f"its own job on {queue}", answer.get("state"), "succeeded")


async def one_token_floods_a_gateway(cluster: Cluster, load: Load) -> None:
    """Disks are slow and the window is small. Another token goes on at the same gateway, through a failover."""
    cluster.secure()
    names = await cluster.found(3, "--window-mib", 1)
    await load.start(pinned=True)
    await load.worker("go", "flood")
    token = await create_token(cluster, "greedy", "client", "greedy")

    async def flood(end: float, codes: Counter[str]) -> None:
        job = None
        while time.time() < end:
            job = job or load.job("flood", payload={"padding": FLOOD_PADDING})
            codes[code := (await load.try_at(cluster.door, job, token=token))["code"]] += 1
            job = None if code == "ok" else job
            await asyncio.sleep(0.1)

    async def contend() -> None:
        end, codes = time.time() + FLOOD_S, Counter[str]()
        async with asyncio.TaskGroup() as group:
            for _ in range(FLOODERS):
                group.create_task(flood(end, codes))
            while time.time() < end:
                for _ in range(4):
                    group.create_task(load.try_at(cluster.door, load.job(), modest=True))
                await asyncio.sleep(0.1)
        if codes["overloaded"] < FLOODERS:
            raise NotAsPlanned(f"the flood was hardly shed: {codes}")

    with cluster.slow_disks(60, *names):
        await contend()
        await asyncio.gather(contend(), cluster.fail_over())
        await contend()


INCIDENTS = [tokens_keep_to_their_queues, one_token_floods_a_gateway]
