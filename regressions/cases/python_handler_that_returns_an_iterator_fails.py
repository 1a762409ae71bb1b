"""A Python handler does its work, and returns `Path.glob(...)`, which happens to be a generator.

It has returned, so its job has succeeded, if with no result. The control returns an iterator of another kind.
"""

import asyncio
import os
import threading
from pathlib import Path

import gavel

from ..rig import Cluster, expect, need

CORES, SECONDS = 1, 3


def test():
    (node,) = Cluster(1).replicas
    worker = gavel.Worker(node.address)

    @worker.handler("default")
    def export(attempt):
        Path(f"{attempt.key}.csv").write_text("done")
        return os.scandir() if attempt.key == "control" else Path().glob("*.csv")

    threading.Thread(target=asyncio.run, args=[worker.serve()], daemon=True).start()
    control, job = (node.submit(key, wait="finished")[1] for key in ("control", "export"))
    need(control["state"] == "succeeded" and Path("export.csv").exists(), f"the control's job is {control}")
    expect(job["state"] == "succeeded", f"a handler ran and returned, and its job is {job['state']}: {job['error']}")
