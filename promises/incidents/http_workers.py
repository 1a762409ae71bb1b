"""Workers that have no SDK, and take each job by a long poll."""

import asyncio
from collections import defaultdict
from functools import partial
from typing import Any

from ..record import ending
from ..record.load import Work
from .clocks import restore_rightly
from .rig import failovers, queues
from .rig.cluster import Cluster
from .rig.http_worker import HttpWorker
from .rig.load import Load
from .rig.queues import Json
from .rig.scene import need, until
from .tokens import create_token

LINES, LINE_LENGTH, WORKERS = 24, 40, 16
OVER = "attempt_superseded"


async def _work(load: Load, worker: HttpWorker) -> None:
    """One take. It may be hung up on or sent twice at once, and its ending is followed by another."""
    rng, request = load.rng, load.new_key()
    if rng.random() < 0.3:
        await worker.hang_up("polled", request, rng.uniform(0, 0.02))
    copies = await asyncio.gather(*(worker.take("polled", request) for _ in range(rng.choice([1, 2]))))
    if not (attempt := next((copy for copy in copies if "token" in copy), None)):
        return
    load.site.note("start", worker=worker.name, **{it: attempt[it] for it in ("key", "attempt", "token", "epoch")})
    await worker.report("heartbeat", attempt)
    await asyncio.sleep(rng.uniform(0, 0.1))
    load.site.note("release", key=attempt["key"])
    endings: dict[str, Json] = {"complete": {"result": 1}, "fail": {"error": "as planned"}, "snooze": {"delay_ms": 20}}
    for verb in attempt["payload"]["first"] if attempt["attempt"] == 1 else "complete", rng.choice(list(endings)):
        await worker.report(verb, attempt, **endings[verb])
    await (worker.take("polled", request) if rng.random() < 0.5 else worker.report("heartbeat", attempt))


async def _fill_line(load: Load, name: str) -> list[Work]:
    jobs: list[Work] = []
    for first in load.rng.choices(["complete", "fail", "snooze"], [4, 1, 1], k=LINE_LENGTH):
        options: Json = {"at_most_once": True} if first == "complete" else {"backoff_ms": 20}
        jobs.append(load.job("polled", sound=True, payload={"first": first}, concurrency_key=name, **options))
        await queues.save(load, jobs[-1])
        await asyncio.sleep(load.rng.uniform(0, 0.6))
    load.site.note("line", limit=1, keys=[job.key for job in jobs])
    return jobs


async def http_workers_across_failovers(cluster: Cluster, load: Load) -> None:
    """Leaders fail in every way, and then all replicas crash. No worker dies, so every job must succeed."""
    await cluster.found(3, "--snapshot-every-mib", 1)
    await load.start()
    is_over = asyncio.Event()

    async def serve(worker: HttpWorker) -> None:
        while not is_over.is_set():
            await _work(load, worker)

    serving = asyncio.gather(*(serve(HttpWorker(load)) for _ in range(WORKERS)))
    lines = asyncio.gather(*(_fill_line(load, f"parcel-{n}") for n in range(LINES)))
    async with failovers.recurring(cluster):
        await asyncio.sleep(6)
    await cluster.crash()
    await ending.each([(job,) for line in await lines for job in line], load.await_end, 16)
    is_over.set()
    await serving


class Stories:
    """Each is about one job or two, on a queue of its own."""

    def __init__(self, cluster: Cluster, load: Load) -> None:
        self.cluster, self.load, self.site = cluster, load, cluster.site
        self.worker = HttpWorker(load, self.site.token("worker"))

    def expect(self, what: str, answer: Json, **wanted: object) -> None:
        self.site.trial("takes", f"{what}: {answer}"[:400], {name: answer.get(name) for name in wanted}, wanted)

    async def save(self, queue: str, **options: Any) -> Work:
        job: Work = self.load.job(queue, declared=False, **options)
        await queues.save(self.load, job)
        return job

    async def order(self, verb: str, job: Work) -> None:
        await queues.over_http(self.load, "POST", f"/v1/jobs/{job.key}/{verb}")

    async def lapses(self) -> None:
        job = await self.save("lapse", backoff_ms=1)
        first, second = await self.worker.take("lapse", lease_ms=300), await self.worker.take("lapse", wait_ms=30_000)
        self.expect("the take after a lapse", second, key=job.key, attempt=2)
        self.expect("a lapsed token", await self.worker.report("complete", first), code=OVER)
        self.expect("its successor", await self.worker.report("complete", second), state="succeeded")
        await self.save("lapse", at_most_once=True)
        attempt = await self.worker.take("lapse", lease_ms=300, wait_ms=30_000)
        # Together they outlast any lease, and each ends before the recorder would hang up.
        for _ in range(2):
            answer = await self.worker.take("lapse", wait_ms=3000)
            self.expect("a take while it has lapsed", answer, code="ok", key=None)
        self.expect("its late result", await self.worker.report("complete", attempt), state="succeeded")

    async def hangs_up(self) -> None:
        await self.worker.hang_up("gone", "request", 0.5, wait_ms=4000)
        await asyncio.sleep(0.5)
        job = await self.save("gone", at_most_once=True)
        self.expect("the take after a hang-up", attempt := await self.worker.take("gone"), key=job.key)
        await self.order("cancel", job)
        for verb in "heartbeat", "complete":
            self.expect(f"{verb} after a cancellation", await self.worker.report(verb, attempt), code=OVER)

    async def times_out_and_is_retried(self) -> None:
        job = await self.save("slow", timeout_ms=300, max_attempts=1)
        attempt = await self.worker.take("slow")
        await asyncio.sleep(0.6)
        self.expect("a heartbeat after the timeout", await self.worker.report("heartbeat", attempt), code=OVER)
        self.expect("a job that timed out", await self.load.await_end(job), state="failed")
        self.expect("its heartbeat", await self.worker.report("heartbeat", attempt), code=OVER)
        await self.order("retry", job)
        attempt = await self.worker.take("slow", wait_ms=30_000)
        self.expect("a retry", attempt, key=job.key, retry_key=f"{job.key}.retry")
        work = self.load.transaction(declared=False, completes={"job_key": job.key, "token": attempt["token"]})
        answer = await self.load.ask("PUT", f"/v1/transactions/{work.key}", work.body, token=self.worker.token)
        self.expect("a transaction that completes a retry", answer, state="committed")
        answer = await self.worker.report("fail", attempt, error="late")
        self.expect("an ending after that", answer, state="succeeded", duplicate=True)

    async def meets_a_limit(self) -> None:
        await self.cluster.insist("queue", "limit", "narrow", "--max-running", "1")
        _, job = await self.save("narrow"), await self.save("narrow")
        attempt = await self.worker.take("narrow")
        self.expect("a take beyond max_running", await self.worker.take("narrow"), code="ok", key=None)
        await self.worker.report("complete", attempt)
        self.expect("a take within it", attempt := await self.worker.take("narrow"), key=job.key)
        answer = await self.worker.report("fail", attempt, error="é" * 5000, permanent=True)
        self.expect("a permanent failure", answer, state="failed")

    async def is_refused(self) -> None:
        await self.save("guarded")
        attempt = await self.worker.take("guarded")
        tokens = {role: self.site.token(role) for role in ("client", "viewer", "admin", "shard")}
        tokens["another name"] = await create_token(self.cluster, "named", "worker", "other")
        tokens["another queue"] = await create_token(self.cluster, "limited", "worker", "worker-*", "--queue", "other")
        for whose, token in tokens.items():
            other = HttpWorker(self.load, token)
            self.expect(f"a take by {whose}", await other.take("guarded"), code="forbidden")
            self.expect(f"an ending by {whose}", await other.report("complete", attempt), code="forbidden")
        faulty: list[Json] = [{"lease_ms": 99}, {"lease_ms": 2**64 - 1}, {"epoch": -1}, {"slots": 2}]
        self.expect("a name outside the token", await self.worker.take("guarded", worker=""), code="forbidden")
        for fields in *faulty, {"worker": "worker-" + "x" * 1000}:
            self.expect(f"a take with {fields}", await self.worker.take("guarded", **fields), code="invalid")
        report = self.worker.report
        self.expect("an endless snooze", await report("snooze", attempt, delay_ms=2**64 - 1), code="invalid")
        self.expect("another job's token", await report("complete", attempt | {"key": "other"}), code=OVER)
        ahead = {"worker": self.worker.name, "request": "ahead", "epoch": attempt["epoch"] + 1000}
        self.expect("a newer epoch", await self.worker.once("/v1/queues/guarded/take", ahead), code="recovering")
        answer = await report("complete", attempt, result="x" * 70_000)
        self.expect("the attempt after all that, with too large a result", answer, state="succeeded")

    async def outlasts_an_outage(self) -> None:
        await self.save("outage", at_most_once=True)
        attempt = await self.worker.take("outage", lease_ms=3000)
        with self.site.outage():
            with self.cluster.paused(*self.cluster.members):
                await asyncio.sleep(4)
            self.expect("a lease after an outage", await self.worker.report("complete", attempt), state="succeeded")
            await self.cluster.await_ready(*self.cluster.members)


async def http_workers_keep_to_the_rules(cluster: Cluster, load: Load) -> None:
    cluster.secure()
    await cluster.found(3)
    await load.start()
    it = Stories(cluster, load)
    await asyncio.gather(it.lapses(), it.hangs_up(), it.meets_a_limit(), it.is_refused(), it.times_out_and_is_retried())
    await it.outlasts_an_outage()


async def http_workers_across_a_restore(cluster: Cluster, load: Load) -> None:
    """One attempt is in the backup, and one began after it."""
    cluster.secure()
    await cluster.found(3)
    await load.start()
    it = Stories(cluster, load)

    async def begin() -> Json:
        await it.save("restored", at_most_once=True)
        return await it.worker.take("restored")

    async with load.at_rest():
        before = await begin()
        await cluster.back_up()
        after = await begin()
        await restore_rightly(cluster, load)
        new = await begin()
        for name in "token", "epoch":
            cluster.site.trial("takes", f"the {name} rises across a restore", new[name] > after[name], True)
        for old in before, after:
            it.expect("a token from before a restore", await it.worker.report("complete", old), code=OVER)
        it.expect("a token from after it", await it.worker.report("complete", new), state="succeeded")


async def takes_close_behind_a_silent_link(cluster: Cluster, load: Load) -> None:
    """The callers hang up while their gateway can tell nobody. Jobs that come later were shown to no worker."""
    names, worker = await cluster.found(3), HttpWorker(load)
    await load.start()
    other = next(name for name in cluster.site.endpoints if name != cluster.door)
    bodies = [{"worker": f"gone-{n}", "request": load.new_key(), "lease_ms": 1000} for n in range(4)]
    takes = [asyncio.create_task(load.ask("POST", "/v1/queues/closed/take", body, cluster.door)) for body in bodies]
    await asyncio.sleep(1)
    async with cluster.network.cut([cluster.door], names):
        for take in takes:
            take.cancel()
        await asyncio.sleep(1)
        jobs = [load.job("closed", declared=False, at_most_once=True, timeout_ms=1000) for _ in bodies]
        for job in jobs:
            await need("a job to be saved", partial(_is_saved, load, other, job))
        await asyncio.sleep(6)
    await cluster.await_ready(cluster.door)
    for _ in jobs:
        if "token" in (attempt := await worker.take("closed", wait_ms=4000)):
            await worker.report("complete", attempt)
    for job in jobs:
        found = await queues.over_http(load, "GET", f"/v1/jobs/{job.key}")
        cluster.site.trial(
            "takes", f"{job.key}, after closed takes", [found["state"], found["attempts"]], ["succeeded", 1]
        )


async def _is_saved(load: Load, endpoint: str, job: Work) -> bool:
    return (await load.try_at(endpoint, job))["code"] == "ok"


async def _take_and_confirm(load: Load, confirmed: dict[str, list[int]], vanished: list[Json]) -> None:
    """One take by a new worker. It may vanish with the answer, or send its heartbeat around the lease's end."""
    rng, worker = load.rng, HttpWorker(load)
    if "token" not in (attempt := await worker.take("confirmed", confirms=True)):
        return
    fate = rng.choices(["prompt", "vanishes", "late"], [5, 4, 1])[0]
    if fate == "vanishes":
        vanished.append({"worker": worker, "attempt": attempt})
        return
    await asyncio.sleep(rng.uniform(3.5, 5.5) if fate == "late" else 0)
    if (await worker.report("heartbeat", attempt))["code"] == "ok":
        confirmed[attempt["key"]].append(attempt["token"])
        load.site.note("start", worker=worker.name, **{it: attempt[it] for it in ("key", "attempt", "token", "epoch")})
        await asyncio.sleep(rng.uniform(0, 0.1))
        await worker.report("complete", attempt, result=attempt["token"])


async def takers_vanish_before_they_confirm(cluster: Cluster, load: Load) -> None:
    """Leaders fail, and all replicas crash. No job has an attempt to spare, and each take asks for a long lease."""
    await cluster.found(3, "--snapshot-every-mib", 1)
    await load.start()
    site, is_over = cluster.site, asyncio.Event()
    confirmed: dict[str, list[int]] = defaultdict(list)
    vanished: list[Json] = []
    options: list[Json] = [{"at_most_once": True}, {"max_attempts": 1}, {"at_most_once": True, "timeout_ms": 30_000}]
    jobs = [load.job("confirmed", may_fail=True, **load.rng.choice(options)) for _ in range(150)]

    async def serve() -> None:
        while not is_over.is_set():
            await _take_and_confirm(load, confirmed, vanished)

    async def fill() -> None:
        for job in jobs:
            await asyncio.gather(queues.save(load, job), asyncio.sleep(0.08))

    serving, filling = asyncio.gather(*(serve() for _ in range(WORKERS))), asyncio.create_task(fill())
    async with failovers.recurring(cluster):
        await asyncio.sleep(6)
    await cluster.crash()
    await filling
    await until(lambda: len(confirmed) == len(jobs), 90)
    is_over.set()
    await serving
    await need("workers to vanish", lambda: len(vanished) >= 20, 0)
    for each in vanished:
        if (key := each["attempt"]["key"]) in confirmed:
            answer = await each["worker"].report("heartbeat", each["attempt"])
            site.trial("confirmations", f"a heartbeat for {key}, which another has run", answer["code"], OVER)
    for job in jobs:
        found = await queues.over_http(load, "GET", f"/v1/jobs/{job.key}")
        got = [found["state"], confirmed[job.key]]
        site.trial("confirmations", f"{job.key}: its state and starts", got, ["succeeded", [found.get("result")]])


INCIDENTS = [
    takers_vanish_before_they_confirm,
    takes_close_behind_a_silent_link,
    http_workers_across_failovers,
    http_workers_keep_to_the_rules,
    http_workers_across_a_restore,
]
