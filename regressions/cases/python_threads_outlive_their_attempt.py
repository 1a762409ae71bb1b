"""A Python coroutine times out under `serve()`, within `asyncio.to_thread`. Its key's next job must wait for that.

The control uses `run()`.
"""

import asyncio
import threading

import gavel

from ..rig import Cluster, expect, need, until

CORES, SECONDS = 1, 12


def overlaps(cluster: Cluster, queue: str) -> bool:
    (node,) = cluster.replicas
    worker, gate, next_has_begun = gavel.Worker(node.address), threading.Event(), threading.Event()

    @worker.handler(queue)
    async def handle(attempt: gavel.Attempt) -> None:
        await asyncio.to_thread(gate.wait if attempt.key.endswith("slow") else next_has_begun.set)

    serve = worker.run if queue == "control" else lambda: asyncio.run(worker.serve())
    threading.Thread(target=serve, daemon=True).start()
    with gavel.Client(node.address) as client:
        client.enqueue(queue, key=f"{queue}-slow", concurrency_key=queue, timeout=0.2, max_attempts=1)
        client.enqueue(queue, key=f"{queue}-next", concurrency_key=queue)
    until("the timeout", lambda: node.job(f"{queue}-slow")["state"] == "failed", seconds=30)
    has_overlapped = next_has_begun.wait(3)
    gate.set()
    until("the next job", next_has_begun.is_set)
    return has_overlapped


def test() -> None:
    cluster = Cluster(1)
    need(not overlaps(cluster, "control"), "the control's jobs overlapped")
    expect(not overlaps(cluster, "serving"), "a key's next job ran beside the thread of one that had timed out")
