"""A task of a Python program fails for reasons of its own. The program goes on, and is later stopped by SIGTERM.

The job that ran through both must be handed back for free, however often that happens. In the control, no task fails.
"""

import sys
from pathlib import Path

from ..rig import Cluster, expect, need, spawn, until

CORES, SECONDS = 1, 20
PROGRAM = """
import asyncio, gavel, pathlib, signal, sys
queue, worker, begun = sys.argv[1], gavel.Worker(), asyncio.Event()

@worker.handler(queue)
async def handle(attempt):
    begun.set()
    await asyncio.sleep(600)

async def warm_a_cache():
    await begun.wait()
    if queue != "control":
        raise OSError("the cache is down")

async def main():
    serving = asyncio.create_task(worker.serve())
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, serving.cancel)
    await asyncio.wait([asyncio.create_task(warm_a_cache())])
    pathlib.Path("carries-on").touch()
    await asyncio.wait([serving])

asyncio.run(main())
"""


def fails_in_the_end(cluster: Cluster, queue: str) -> bool:
    (node,) = cluster.replicas
    node.save(queue, queue=queue, max_attempts=1)
    for _ in range(6):
        program = spawn(queue, "-c", PROGRAM, queue, program=sys.executable, GAVEL_ENDPOINTS=node.address)
        until("the program to outlive its task", Path("carries-on").exists)
        Path("carries-on").unlink()
        program.terminate()
        need(program.wait(60) == 0, "the program did not stop in good order")
        until("the attempt to end", lambda: node.job(queue)["state"] != "running")
        if node.job(queue)["state"] == "failed":
            return True
    return False


def test() -> None:
    cluster = Cluster(1)
    need(not fails_in_the_end(cluster, "control"), "the control's job was charged")
    expect(not fails_in_the_end(cluster, "innocent"), "a job was charged for stops that it did not cause")
