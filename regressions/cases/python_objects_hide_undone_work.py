"""A Python handler returns a call that it never awaited, two objects deep. Its job must not succeed.

The control's is one object deep.
"""

import asyncio
import threading

import gavel

from ..rig import Cluster, expect, need

CORES, SECONDS = 1, 3


class Box:
    def __init__(self, content: object) -> None:
        self.content = content


def test() -> None:
    (node,) = Cluster(1).replicas
    worker = gavel.Worker(node.address)

    @worker.handler("default")
    async def handle(attempt: gavel.Attempt) -> Box:
        call = asyncio.sleep(0)
        return Box(call if attempt.key == "control" else Box(call))

    threading.Thread(target=worker.run, daemon=True).start()
    control, job = (node.submit(key, wait="finished")[1] for key in ("control", "hidden"))
    need(control["state"] == "failed", f"the control's job is {control}")
    expect(job["state"] != "succeeded", "a job succeeded with its work undone")
