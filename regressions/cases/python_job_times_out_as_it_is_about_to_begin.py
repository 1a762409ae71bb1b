"""A thread takes the interpreter's lock for 8 s as a Python job begins. The job must not be `lost` unrun.

Threads are never made to take turns, so that thread gets the lock exactly where the worker first gives it up.
The control's thread takes the lock just before the job begins.
"""

import sys
from pathlib import Path

import gavel

from ..rig import Cluster, expect, need, spawn

CORES, SECONDS = 1, 20
PROGRAM = """
import ctypes, gavel, os, sys, threading
from gavel.worker._executor import Executor
queue, begin, keeping = sys.argv[1], Executor._begin, ctypes.PyDLL(None)
sys.setswitchinterval(600)
may_hog = threading.Event()

def hog():
    may_hog.wait()
    keeping.sleep(8)

def begin_beside_a_hog(executor, run):
    Executor._begin = begin
    if queue == "control":
        keeping.sleep(8)
    else:
        # The hog then runs as soon as it can, and has come to wait for the lock by the end of this sleep.
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        may_hog.set()
        keeping.usleep(200_000)
    return begin(executor, run)

Executor._begin = begin_beside_a_hog
threading.Thread(target=hog, daemon=True).start()
worker = gavel.Worker()
worker.handler(queue)(lambda _: keeping.creat(f"{queue}.ran".encode(), 0o600))
worker.run()
"""


def is_lost_unrun(cluster: Cluster, queue: str) -> bool:
    (node,) = cluster.replicas
    spawn(queue, "-c", PROGRAM, queue, program=sys.executable, GAVEL_ENDPOINTS=node.address)
    with gavel.Client(node.address) as client:
        job = client.enqueue(queue, timeout=0.5, at_most_once=True, wait="finished")
    need(job.state in ("lost", "succeeded"), f"the job is {job}")
    return job.state == "lost" and not Path(f"{queue}.ran").exists()


def test() -> None:
    cluster = Cluster(1)
    need(not is_lost_unrun(cluster, "control"), "the control's job was lost")
    expect(not is_lost_unrun(cluster, "held"), "a job timed out though its handler was never called")
