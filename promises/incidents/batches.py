"""Many calls at once, through each SDK."""

import asyncio
import time

from ..record.load import Work
from .rig.cluster import Cluster
from .rig.load import DEADLINE_S, METHODS, Load
from .rig.sdks import Agent

SIZE = 60


async def _send(load: Load, client: Agent, works: list[Work]) -> None:
    """Each result is recorded as a call's. One more call, whose key is too long, must fail alone."""
    calls = [{"key": work.key} | work.body for work in works]
    calls.insert(place := load.rng.randrange(len(calls)), calls[0] | {"key": "k" * 5000})
    order = {"do": "batch", "each": METHODS["submit", works[0].noun], "calls": calls, "wait": "saved"}
    began = time.time()
    results = (await client.ask(order | {"deadline_ms": DEADLINE_S * 1000}))["results"]
    code = results.pop(place).get("code")
    # An SDK must report a refusal as `outcome_unknown` if an earlier try was lost. A check looks for the cause.
    load.site.trial("bulk", f"a bad call on {client.sdk}", code, "invalid", "outcome_unknown")
    load.site.note("bad_call", via=client.sdk, began=began, code=code)
    for work, result in zip(works, results, strict=True):
        found = [result.get("key"), result.get("code")]
        load.site.trial("bulk", f"the key and error in a place, on {client.sdk}", found, [work.key, None])
        load.note_call("submit", work, client.name, client.sdk, began, result, deadline_s=DEADLINE_S)


def _send_from_every_sdk(load: Load, group: asyncio.TaskGroup) -> None:
    for works in [load.transaction() for _ in range(SIZE)], [load.job() for _ in range(SIZE)]:
        for client in load.clients.values():
            group.create_task(_send(load, client, load.rng.sample(works, SIZE)))


async def batches_across_failovers(cluster: Cluster, load: Load) -> None:
    """All three SDKs send the same keys in different orders, while leaders and endpoints are killed, and afterwards."""
    await cluster.found(3)
    await load.start()
    for turn in range(6):
        victim = load.rng.choice(cluster.site.endpoints) if turn % 2 else await cluster.leader()
        async with asyncio.TaskGroup() as group:
            _send_from_every_sdk(load, group)
            await asyncio.sleep(load.rng.uniform(0.005, 0.03))
            began = time.time()
            await cluster.kill(victim)
            cluster.site.note("kill", node=victim, began=began)
        await cluster.start(victim)
        await cluster.await_ready(victim)
    for _ in range(2):
        async with asyncio.TaskGroup() as group:
            _send_from_every_sdk(load, group)


INCIDENTS = [batches_across_failovers]
