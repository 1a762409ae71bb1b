"""A Python handler spends 8 s in one call that keeps the interpreter's lock, as a large `json.loads` or `sorted` does.

Its worker is healthy, and must keep the job. The control's call lets go of the lock.
"""

import sys

from ..rig import Cluster, expect, need, spawn, until

CORES, SECONDS = 1, 16
WORKER = """
import ctypes, sys, gavel
worker = gavel.Worker()

@worker.handler(sys.argv[1])
def work(attempt):
    getattr(ctypes, sys.argv[1])(None).sleep(8)

worker.run()
"""


def outcome(node, library):
    """Calls through `ctypes.PyDLL` keep the lock, and those through `ctypes.CDLL` do not."""
    spawn(library, "-c", WORKER, library, program=sys.executable, GAVEL_ENDPOINTS=node.address)
    node.save(library, queue=library, at_most_once=True)
    until("the job to end", lambda: node.job(library)["state"] not in ("waiting", "running"))
    return node.job(library)["state"]


def test():
    (node,) = Cluster(1).replicas
    need(outcome(node, "CDLL") == "succeeded", "the control failed")
    state = outcome(node, "PyDLL")
    expect(state == "succeeded", f"a healthy Python worker's job is {state}")
