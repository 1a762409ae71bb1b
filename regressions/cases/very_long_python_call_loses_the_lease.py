"""A Python handler spends 75 s in one call that keeps the interpreter's lock, and then returns.

Its worker is healthy, and must keep the job. `busy_python_worker_loses_its_lease` is the control.
"""

import sys

from ..rig import Cluster, expect, need, spawn, within

CORES, SECONDS = 1, 70
WORKER = """
import ctypes, gavel
worker = gavel.Worker()
worker.handler("long")(lambda attempt: ctypes.PyDLL(None).sleep(75))
worker.run()
"""


def test():
    (node,) = Cluster(1).replicas
    spawn("worker", "-c", WORKER, program=sys.executable, GAVEL_ENDPOINTS=node.address)
    node.save("job", queue="long", at_most_once=True)
    need(within(150, lambda: node.job("job")["state"] not in ("waiting", "running")), "the job never ended")
    state = node.job("job")["state"]
    expect(state == "succeeded", f"a healthy Python worker's job is {state}")
