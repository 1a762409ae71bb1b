"""A job makes another task of its Python program fail, and the program then cancels `serve()`. The job must fail.

The control lets the exception end the event loop.
"""

import sys

from ..rig import Cluster, expect, need, spawn, until

CORES, SECONDS = 1, 20
PROGRAM = """
import asyncio, gavel, sys
worker, poisoned = gavel.Worker(), asyncio.Event()

@worker.handler(sys.argv[1])
async def handle(attempt):
    poisoned.set()
    await asyncio.sleep(600)

async def consume():
    await poisoned.wait()
    raise ValueError("cannot take this job's data")

async def main():
    tasks = [asyncio.create_task(worker.serve()), asyncio.create_task(consume())]
    if sys.argv[1] == "control":
        await asyncio.gather(*tasks)
    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)

asyncio.run(main())
"""


def fails_in_the_end(cluster: Cluster, queue: str) -> bool:
    (node,) = cluster.replicas
    node.save(queue, queue=queue, max_attempts=1)
    for _ in range(6):
        spawn(queue, "-c", PROGRAM, queue, program=sys.executable, GAVEL_ENDPOINTS=node.address).wait(60)
        until("the attempt to end", lambda: node.job(queue)["state"] != "running")
        if node.job(queue)["state"] == "failed":
            return True
    need(node.job(queue)["attempts"] == 6, f"the job is {node.job(queue)}")
    return False


def test() -> None:
    cluster = Cluster(1)
    need(fails_in_the_end(cluster, "control"), "the control's job was never charged")
    expect(fails_in_the_end(cluster, "cancelling"), "a job stopped six workers, and was never charged")
