"""A small disk has room for no more attempts. Another queue then has a job that waits beside an idle worker.

It must not be said to wait for a worker. The control grows the disk, and the job runs.
"""

import time

from ..rig import Cluster, expect, need, shell, until
from ..rig.restores import save_in_order, take

CORES, SECONDS = 1, 8


def test():
    cluster = Cluster(1, disk_mib=180)
    (node,) = cluster.replicas
    # Now, since no work is taken once all the room is promised to results.
    node.save("second", queue="other")
    save_in_order(node, "backlog", [{"queue": "default", "payload": 0}] * 1600)
    while take(node):
        pass
    cluster.echo_worker("other")
    until("its worker", lambda: any(it["queues"] == ["other"] for it in node.read("/v1/workers")["workers"]))
    time.sleep(2)
    job = node.job("second")
    need(job["state"] == "waiting", "the disk did not hold the job back")
    shell(f"mount -o remount,size=1g {node.data.parent}")
    until("the control", lambda: node.job("second")["state"] == "succeeded")
    expect(job["wait_reason"] != "worker", "a job whose worker is idle was said to wait for a worker")
