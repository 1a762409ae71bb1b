"""Requests that are allowed, and awkward."""

import asyncio
import json
import socket
import time
from pathlib import Path

from ..record.load import timed_key
from ..record.nodes import Node
from ..wire.exchange import PARTICIPANT, Exchange
from .rig import network, queues
from .rig.load import LARGEST_PADDING
from .rig.scene import DAY_S, need
from .rig.sdks import SDKS

# A birthday search found that these share 71 bits of digest, which was once all that a timed key had.
COLLIDING_KEYS = "016f5e66-e800-73ed-802b-74354a0f69ba", "016f5e66-e800-72aa-8c72-029ebff2deee"
WAITERS, FRAME = 110_000, 1000


async def cancellation_in_doubt(cluster, load):
    """Its first copy waits at a paused replica. The caller cancels until it has an answer, and only then submits the job."""
    await cluster.found()
    await load.start(pinned=True)

    async def cancel_and_submit(job, **route):
        for _ in range(3):
            if (await load.call("cancel", job, **route))["code"] != "outcome_unknown":
                break
        await load.call("submit", job, **route)

    for connection in 1, 2, 3:
        rounds = [(load.job(delay_ms=3000), {"client": load.clients[sdk], "connection": connection}) for sdk in SDKS]
        await asyncio.gather(*(load.call("get", job, **route) for job, route in rounds))
        with cluster.paused(await cluster.home_of(cluster.door)):
            await asyncio.gather(*(cancel_and_submit(job, **route) for job, route in rounds))
        await asyncio.sleep(2.5)


async def requests_that_arrive_late(cluster, load):
    """Their callers have given up, and TCP delivers them when a cut heals. Meanwhile every replica is asked about them."""
    names = await cluster.found()
    await load.start()
    works = [load.transaction() for _ in range(10)]
    callers = [socket.create_connection(cluster.site.address(cluster.door)) for _ in works]
    async with cluster.network.cut([network.RECORDER], [cluster.door]):
        for work, caller in zip(works, callers, strict=True):
            body = json.dumps(work.body)
            head = f"PUT /v1/transactions/{work.key} HTTP/1.1\r\nhost: gavel\r\ncontent-length: {len(body)}"
            began = time.time()
            caller.sendall(f"{head}\r\n\r\n{body}".encode())
            load.note_call("submit", work, cluster.door, "http", began, {"code": "unanswered"})
        await asyncio.sleep(1)

    async def read_in_turn(work):
        for name in names * 40:
            await load.read_at(name, work)
            await asyncio.sleep(0.01)

    await asyncio.gather(*map(read_in_turn, works))
    for caller in callers:
        caller.close()


async def many_large_payloads(cluster, load):
    """A worker on each SDK takes longer than its lease to download its jobs. Nothing fails."""
    await cluster.found(3)
    await load.start()

    async def download(sdk, machine):
        await cluster.network.thin(machine, "20mbit")
        jobs = [load.job(machine, payload={"padding": LARGEST_PADDING}, at_most_once=True) for _ in range(16)]
        for job in jobs:
            await load.call("submit", job)
        await load.worker(sdk, machine, machine=machine)
        await asyncio.gather(*map(load.await_end, jobs))

    await asyncio.gather(*(download(sdk, network.REMOTE[sdk]) for sdk in SDKS))


async def follow_ups_on_a_full_queue(cluster, load):
    await _follow_ups(cluster, load, queues.NO_SHELF, 32_000)


async def follow_ups_on_a_full_shelf(cluster, load):
    await _follow_ups(cluster, load, queues.SMALLEST_SHELF, 900_000)


async def _follow_ups(cluster, load, shelf, size):
    """Each job finishes by enqueueing a smaller one, so the queue must drain."""
    site, payload = cluster.site, {"padding": load.rng.randbytes(size // 2).hex()}
    await cluster.found(3, "--backlog-mib", 8, *shelf)
    await load.start()
    await queues.fill(load, lambda: load.job("full", payload=payload, may_fail=True, max_attempts=1000), "full")
    argv = [site.options.gavel, "worker", "--queue", "full", "--slots", 8, *site.reach("worker", site.endpoints), "--"]
    argv += ["sh", Path(__file__).with_name("follow_up.sh"), site.options.gavel, site.out / "effects.jsonl"]
    await Node(site, "follow-up", argv).start()
    await asyncio.sleep(5)
    if shelf is queues.SMALLEST_SHELF:
        await queues.await_empty(load, "full")


async def many_waiters(cluster, load):
    """Calls that only wait, as many as 7 s of the peak load, must leave room for everybody else."""
    await cluster.found(3)
    await load.start(pinned=True)
    job = load.job("unserved")
    await load.call("submit", job)
    stream = await need("a stream", lambda: Exchange.open(cluster.site.address(cluster.door)))
    wait = {"get_job": {"key": job.key, "wait": "finished", "wait_ms": 60_000}}
    for first in range(PARTICIPANT + 1, WAITERS, FRAME):
        stream.call.send({"items": [{"id": id_} | wait for id_ in range(first, first + FRAME)]})
        await asyncio.sleep(0.02)
    for _ in range(40):
        stream.ping()
        await asyncio.sleep(0.2)
    stream.close()
    await load.call("cancel", job)


async def keys_that_collide(cluster, load):
    await cluster.found(3, key_retention_s=36500 * DAY_S)
    await load.start()
    for key in COLLIDING_KEYS:
        await load.call("submit", load.job("worker-rust-0", key=key), "finished")


async def one_field_differs(cluster, load):
    """Each field that must match is changed alone, in a job's repeat through another SDK."""
    await cluster.found(3)
    await load.start()
    changes = {"queue": "other", "payload": 2, "priority": 1, "timeout_ms": 9000, "backoff_ms": 9000}
    for at_most_once, more in (False, {"max_attempts": 3, "at_most_once": True}), (True, {"at_most_once": False}):
        for field, value in (changes | more).items():
            job = load.job(declared=False, at_most_once=at_most_once)
            await load.call("submit", job, "finished")
            job.body[field] = value
            code = (await load.call("submit", job))["code"]
            what = f"a repeat with another {field}, at_most_once={at_most_once}"
            cluster.site.trial("sameness", what, code, "key_reused", "invalid")


async def lost_job_outlives_its_retention(cluster, load):
    """It is the only record that an effect is unknown, until somebody settles it."""
    await cluster.found(3, "--snapshot-every-mib", 1, key_retention_s=5)
    load.uses_timed_keys = False
    await load.start()
    worker = await load.worker("rust", "doomed")
    job = await load.hold(worker, key=timed_key(time.time(), load.rng), may_fail=True, at_most_once=True)
    load.saved.remove(job)
    await worker.kill()
    await need("the job to be lost", lambda: load.has_state(job, ["lost"], 0), patience_s=140)
    await asyncio.sleep(8)
    # Expired keys are swept when the first snapshot has been saved.
    for _ in range(4):
        await load.fill(20, 30_000)
        await asyncio.sleep(1)
    for name in cluster.members:
        answer = await load.read_at(name, job)
        cluster.site.trial("retention", f"an unsettled lost job at {name}", answer.get("state", answer["code"]), "lost")


INCIDENTS = [
    follow_ups_on_a_full_queue,
    follow_ups_on_a_full_shelf,
    many_large_payloads,
    lost_job_outlives_its_retention,
    cancellation_in_doubt,
    many_waiters,
    requests_that_arrive_late,
    keys_that_collide,
    one_field_differs,
]
