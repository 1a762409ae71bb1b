"""Attempts that time out, are cancelled or outlive their worker's lease, and jobs whose ends must wait."""

import asyncio
import signal
import time
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from pathlib import Path

from ..check.timing import RESUME_S
from ..record.load import Work, part
from .rig import failovers, harms, network, queues
from .rig.cluster import Cluster
from .rig.http_worker import HttpWorker
from .rig.load import SHARDS, Load
from .rig.queues import Json
from .rig.scene import need
from .rig.sdks import SDKS, Agent

LINES, LINE_LENGTH, TIMEOUT_MS = 12, 5, 500
# How long a handler goes on: within its timeout, beyond it, and beyond it by more than a lease.
RUNS_S = 0.1, 2, 2, 6
# Longer than the 40 s for which an SDK tries an ordinary call.
LONG_OUTAGE_S = 45
# For how long a silent worker is waited for, and what its lease and a failover may add.
RETURN_S, LEASE_ENDS_S = 120, 15
Silence = Callable[[Cluster, list[Agent]], AbstractAsyncContextManager[None]]


def _gated(load: Load, queue: str, payload: Json | None = None, **options: object) -> Work:
    key = load.new_key()
    job: Work = load.job(queue, key, payload=queues.gate_of(load, key) | (payload or {}), **options)
    return job


def _finishing(load: Load, queue: str, **options: object) -> Work:
    """Its handler ends it with a transaction that adds one to the item of its name."""
    job = _gated(load, queue, {"do": "finish"}, **options)
    job.body["payload"]["parts"] = [part(shard, job.key, 1) for shard in SHARDS]
    return job


def _release(load: Load, job: Work) -> None:
    load.site.note("release", key=job.key)
    Path(job.body["payload"]["gate"]).touch()


async def _start(load: Load, workers: list[Agent], jobs: list[Work]) -> None:
    await asyncio.gather(*(queues.save(load, job) for job in jobs))
    await need("the jobs to start", lambda: all(queues.starts_of(workers, job) for job in jobs))


async def _expect_one_effect(cluster: Cluster, load: Load, job: Work) -> None:
    await load.await_end(job)
    await asyncio.sleep(2)
    found = [await cluster.client.look(shard, f"/stock/{job.key}") or {} for shard in SHARDS]
    load.site.trial("completions", f"the effects of {job.key}", [each.get("count") for each in found], [1, 1])


async def handlers_outlast_their_timeouts(cluster: Cluster, load: Load) -> None:
    """Each ignores its timeout or cancellation, and its key's next job may go to any SDK. Leaders fail throughout."""
    rng = load.rng
    await cluster.found(3)
    await load.start()
    workers = [await load.worker(sdk, f"stubborn-{sdk}") for sdk in SDKS]
    kinds: list[Json] = [{"max_attempts": 1}, {"max_attempts": 2, "backoff_ms": 20}, {"at_most_once": True}]
    kinds = [kind | {"timeout_ms": TIMEOUT_MS} for kind in kinds] + [{}]

    async def run(job: Work) -> None:
        await need(f"{job.key} to start", lambda: queues.starts_of(workers, job), 90)
        if "timeout_ms" not in job.body:
            load.spawn(load.call("cancel", job))
        await asyncio.sleep(rng.choice(RUNS_S))
        _release(load, job)
        await load.await_end(job)

    async def line(name: str) -> None:
        options: Json = {"may_fail": True, "concurrency_key": name}
        queue_names = rng.choices([worker.queue for worker in workers], k=LINE_LENGTH)
        jobs = [_gated(load, queue, {"stubborn": True}, **options, **rng.choice(kinds)) for queue in queue_names]
        runs = asyncio.gather(*map(run, jobs))
        for job in jobs:
            await queues.save(load, job)
        load.site.note("stubborn", keys=[job.key for job in jobs])
        await runs

    async with failovers.recurring(cluster):
        await asyncio.gather(*(line(f"account-{n}") for n in range(LINES)))


@asynccontextmanager
async def _paused(_: Cluster, workers: list[Agent]) -> AsyncIterator[None]:
    for worker in workers:
        worker.process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for worker in workers:
            worker.process.send_signal(signal.SIGCONT)


def _cut_off(cluster: Cluster, _: list[Agent]) -> AbstractAsyncContextManager[None]:
    machines = [*cluster.members, *cluster.site.gateways]
    cut: AbstractAsyncContextManager[None] = cluster.network.cut(network.REMOTE.values(), machines)
    return cut


async def _return_with_results(cluster: Cluster, load: Load, silence: Silence) -> None:
    name = silence.__name__.strip("_")
    workers = [await load.worker(sdk, f"{name}-{sdk}", machine=network.REMOTE[sdk]) for sdk in SDKS]
    kinds: list[Json] = [{"at_most_once": True}, {"max_attempts": 1}, {"timeout_ms": 100_000}]
    plain = [_gated(load, worker.queue, may_fail=True) for worker in workers]
    finishing = [_finishing(load, worker.queue, may_fail=True) for worker in workers]
    early = finishing + [_gated(load, w.queue, may_fail=True, **kind) for w in workers for kind in kinds]
    early += [_gated(load, worker.queue, may_fail=True, concurrency_key=worker.name) for worker in workers]
    jobs = plain + early
    await _start(load, workers, jobs)
    async with silence(cluster, workers):
        for job in early:
            _release(load, job)
        # A signal takes a moment to stop a process, so the jobs that show the lease's end must not be able to finish.
        for job in plain:
            await need("the lease to end", lambda job=job: load.has_state(job, ["waiting"], 0), 30)
            _release(load, job)
        await cluster.fail_over()
    load.site.note("returned", keys=[job.key for job in jobs], workers=[worker.name for worker in workers])
    await failovers.amid(cluster, load.rng.choice(failovers.HARMS), *map(load.await_end, jobs))
    await asyncio.gather(*(_expect_one_effect(cluster, load, job) for job in finishing))


async def workers_return_with_results(cluster: Cluster, load: Load) -> None:
    """They are cut off, and then others are paused, until their leases have ended. Nobody else serves their queues."""
    await cluster.found(3)
    await load.start()
    for silence in _cut_off, _paused:
        await _return_with_results(cluster, load, silence)


async def late_results_meet_later_attempts(cluster: Cluster, load: Load) -> None:
    """A paused worker wakes with a result while another runs its job. The later attempt must stand."""
    site, begun, gate = cluster.site, cluster.site.data / "begun", cluster.site.data / "rivals"
    await cluster.found(3)
    await load.start()
    begun.touch()
    workers = [await load.worker(sdk, f"rival-{sdk}") for sdk in SDKS]
    jobs = [make(load, worker.queue, declared=False) for worker in workers for make in (_gated, _finishing)]
    await _start(load, workers, jobs)
    script = f'echo "$GAVEL_JOB_KEY" >>{begun}; until test -e {gate}; do sleep 0.1; done; echo 2'
    async with _paused(cluster, workers):
        for worker in workers:
            await load.program(worker.queue, worker.queue, script, "--slots", 2).start()
        await need("later attempts", lambda: len(set(begun.read_text().split())) == len(jobs), 30)
        for job in jobs:
            _release(load, job)
    await cluster.fail_over()
    await asyncio.sleep(4)
    gate.touch()
    for job in jobs:
        await load.await_end(job)
        ended = await queues.over_http(load, "GET", f"/v1/jobs/{job.key}")
        stock = await cluster.client.look(SHARDS[0], f"/stock/{job.key}") or {}
        found = [ended["state"], ended.get("result"), stock.get("count")]
        site.trial("completions", f"the state, result and effects of {job.key}", found, ["succeeded", 2, 0])


async def _expect_end(load: Load, job: Work, earliest_s: int, latest_s: int) -> None:
    began, end = time.time(), "lost" if job.body.get("at_most_once") else "failed"
    has_ended = await load.has_state(job, [end], latest_s)
    seconds = time.time() - began
    what = f"a job of {job.body['queue']} is {end} in {earliest_s} to {latest_s} s, after {seconds:.1f} s"
    load.site.trial("deadlines", what, bool(has_ended) and earliest_s <= seconds <= latest_s, True)


async def dead_workers_are_waited_for(cluster: Cluster, load: Load) -> None:
    """Their jobs can have no other attempt. New workers take the names of two, and nobody those of the others."""
    await cluster.found(3)
    await load.start()
    kinds: list[Json] = [{"at_most_once": True}, {"max_attempts": 1}] * 2
    # One job for each, since a loss among others is not charged.
    workers = [await load.worker(load.rng.choice(["rust", "go"]), f"doomed-{n}") for n in range(len(kinds))]
    jobs = [await load.hold(worker, may_fail=True, **kind) for worker, kind in zip(workers, kinds, strict=True)]
    replaced, prompt, late = workers[:2], jobs[:2], jobs[2:]
    late.append(load.job("doomed-http", may_fail=True, at_most_once=True))
    await queues.save(load, late[-1])
    await HttpWorker(load).take("doomed-http", lease_ms=4000)
    waits = asyncio.gather(*(_expect_end(load, job, RETURN_S, RETURN_S + LEASE_ENDS_S) for job in late))
    await asyncio.gather(*(worker.kill() for worker in workers))
    await asyncio.sleep(LEASE_ENDS_S)
    await cluster.fail_over()
    for worker in replaced:
        await load.program(worker.name, worker.queue, "true").start()
    await asyncio.gather(*(_expect_end(load, job, 0, RESUME_S) for job in prompt))
    await cluster.fail_over()
    await waits


async def jobs_wait_for_a_napping_worker(cluster: Cluster, load: Load) -> None:
    """They are dispatched to a worker that sleeps for longer than their timeouts, and for less than its lease."""
    await cluster.found(3)
    await load.start()
    workers = [await load.worker(sdk, f"napping-{sdk}") for sdk in SDKS]
    await asyncio.gather(*(load.call("submit", load.job(worker.queue), "finished") for worker in workers))
    kinds: list[Json] = [{"at_most_once": True}, {"max_attempts": 1}]
    for _ in range(3):
        jobs = [load.job(worker.queue, sound=True, timeout_ms=1000, **kind) for worker in workers for kind in kinds]
        async with _paused(cluster, workers):
            saves = asyncio.gather(*(queues.save(load, job) for job in jobs))
            await asyncio.sleep(2)
        await saves
        await asyncio.gather(*map(load.await_end, jobs))
        await cluster.fail_over()


async def completions_outlast_an_outage(cluster: Cluster, load: Load) -> None:
    """Handlers that may run only once have done their work, and there is no majority to take their transactions."""
    *majority, _ = await cluster.found(3)
    await load.start()
    workers = [await load.worker(sdk, f"finishing-{sdk}") for sdk in SDKS]
    kinds: list[Json] = [{"at_most_once": True}, {"max_attempts": 1, "timeout_ms": 30_000}]
    jobs = [_finishing(load, worker.queue, sound=True, **kind) for worker in workers for kind in kinds]
    await _start(load, workers, jobs)
    with cluster.site.outage():
        await cluster.kill(*majority)
        for job in jobs:
            _release(load, job)
        # A call whose deadline passed just as the majority returned would be judged as if it had been owed service.
        await load.rest(LONG_OUTAGE_S - 5)
        await asyncio.sleep(5)
        await cluster.start(*majority)
        await cluster.await_ready(*cluster.members)
    await asyncio.gather(*(_expect_one_effect(cluster, load, job) for job in jobs))


async def cancellations_follow_retries(cluster: Cluster, load: Load) -> None:
    """A job has failed, and been retried by hand. Its owner cancels it by the first key, as the leader stalls."""
    site, queue = cluster.site, "retried"
    await cluster.found(3)
    await load.start()
    worker = await load.worker("go", queue)
    jobs = {way: load.job(queue, declared=False, payload={"do": "give_up"}) for way in (*SDKS, "http")}
    await asyncio.gather(*(load.call("submit", job, "finished") for job in jobs.values()))
    await queues.order(load, "pause_queue", queue=queue)
    for job in jobs.values():
        await queues.order(load, "retry_job", key=job.key)

    async def cancel(way: str, key: str) -> None:
        if way == "http":
            answer = await queues.over_http(load, "POST", f"/v1/jobs/{key}/cancel")
        else:
            answer = await queues.order(load, "cancel_job", way, key=key)
        first = await queues.over_http(load, "GET", f"/v1/jobs/{key}")
        found = [answer["key"], answer["state"], first["state"], first.get("retried_as")]
        site.trial("chains", f"a cancellation by {way}", found, [f"{key}.retry", "cancelled", "failed", f"{key}.retry"])

    await failovers.amid(cluster, harms.paused, *(cancel(way, job.key) for way, job in jobs.items()))
    await queues.order(load, "resume_queue", queue=queue)
    await queues.await_empty(load, queue)
    await queues.note_lull(load, queue)
    for way, job in jobs.items():
        site.trial("chains", f"the starts of the job that {way} cancelled", queues.starts_of([worker], job), 1)


INCIDENTS = [
    dead_workers_are_waited_for,
    completions_outlast_an_outage,
    handlers_outlast_their_timeouts,
    workers_return_with_results,
    late_results_meet_later_attempts,
    jobs_wait_for_a_napping_worker,
    cancellations_follow_retries,
]
