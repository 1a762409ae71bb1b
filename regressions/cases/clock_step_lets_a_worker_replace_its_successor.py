"""A named worker is cut off from its start, so another is started under its name. The clock of a group of one is then
put right, by a minute, and the first worker reaches it. The later one must keep its name and its job.

In the control the replica restarts with the same clock.
"""

import time

from ..rig import Cluster, expect, need, until
from ..rig.clocks import wrong_clock

CORES, SECONDS = 1, 15


def job_of_successor(step_s):
    with Cluster(1, gateways=1) as cluster:
        (replica,), (gateway,) = cluster.replicas, cluster.gateways

        def start(node):
            flags = ["--queue", "default", "--fixed-endpoints", "--", "sleep", "600"]
            return cluster.participant("worker", "packer", *flags, through=[node])

        gateway.kill()
        first = start(gateway)
        time.sleep(2)
        second = start(replica)
        replica.save("job", at_most_once=True)
        until("the job to start", lambda: replica.job("job")["state"] == "running")
        replica.kill()
        replica.options |= wrong_clock(step_s)
        replica.start()
        cluster.await_ready([replica])
        time.sleep(2)
        need(replica.job("job")["state"] == "running" and second.poll() is None, "the step alone cost the job")
        gateway.start()
        until("one of them to stop", lambda: first.poll() is not None or second.poll() is not None)
        time.sleep(0.5)
        return replica.job("job")["state"]


def test():
    need(job_of_successor(step_s=0) == "running", "the control lost its job")
    state = job_of_successor(step_s=60)
    expect(state == "running", f"the earlier worker stopped the later one, whose job is {state}")
