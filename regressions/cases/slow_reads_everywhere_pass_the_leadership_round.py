"""Every replica's reads take 3.5 s, as when shared storage is throttled. A queue's jobs are on the shelf.

They must go on running, however slowly. In the control the reads take 1.5 s.
"""

import time

from ..rig import Cluster, expect, need, until, within

CORES, SECONDS = 1, 35


def stall(read_ms):
    with Cluster(3, "--backlog-mib", 16, slow_disks=True) as cluster:
        node = cluster.leader()
        for number in range(400):
            node.save(f"job-{number}", "x" * 20_000)
        until("jobs to be shelved", lambda: node.metric("gavel_shelved_jobs") > 0)
        time.sleep(1)
        shelved, epoch = node.metric("gavel_shelved_jobs"), node.status()["epoch"]
        for replica in cluster.replicas:
            replica.slow_down("read", read_ms)
        cluster.echo_worker()
        if within(25, lambda: node.metric("gavel_shelved_jobs") < shelved):
            return None
        return f"in 25 s no job left the shelf, and there were {node.status()['epoch'] - epoch} elections"


def test():
    need(not stall(1500), "the control's jobs did not run")
    complaint = stall(3500)
    expect(not complaint, complaint)
