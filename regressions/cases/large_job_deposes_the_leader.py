"""Replicas can send each other 100 Mbit/s. Jobs of 1 MB, one at a time, must cost no election."""

import time

from ..rig import Cluster, expect, limit, timed_key

CORES, SECONDS = 2, 9


def test(rate="100mbit"):
    cluster = Cluster(5)
    limit(rate, *(f"ip saddr {node.ip} ip daddr != 127.0.0.1" for node in cluster.replicas))
    node = cluster.leader()
    node.save("small")
    epoch = node.read("/v1/status")["epoch"]
    for _ in range(10):
        node.submit(timed_key(), "x" * 1_000_000)
        time.sleep(0.5)
        expect(cluster.leader().read("/v1/status")["epoch"] == epoch, "a job of 1 MB cost an election")
    for replica in cluster.replicas:
        replica.save(f"after-{replica.name}")
    expect(cluster.leader().read("/v1/status")["epoch"] == epoch, "a job of 1 MB cost an election")
