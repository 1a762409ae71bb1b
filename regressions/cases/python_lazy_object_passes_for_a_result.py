"""A Python handler returns a library's object that does its work only when it is told to. Its job must not succeed.

The control returns the call that would have told it.
"""

import threading

import gavel

from ..rig import Cluster, expect, need

CORES, SECONDS = 1, 3


class Update:
    def execute(self) -> None: ...


def test() -> None:
    (node,) = Cluster(1).replicas
    worker = gavel.Worker(node.address)
    worker.handler("default")(lambda attempt: Update().execute if attempt.key == "control" else Update())
    threading.Thread(target=worker.run, daemon=True).start()
    control, job = (node.submit(key, wait="finished")[1] for key in ("control", "lazy"))
    need(control["state"] == "failed", f"the control's job is {control}")
    expect(job["state"] != "succeeded", "a job succeeded with its work undone")
