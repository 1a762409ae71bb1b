"""A job of 1 MB is crossing a gateway's link of 1 Mbit/s, from a sound group. A small write must be saved in 5 s.

The control has the same link, and a small job.
"""

import time

from ..rig import Cluster, expect, heal, limit, need, now, until

CORES, SECONDS = 1, 16


def seconds_to_save(job_bytes: int) -> float:
    heal()
    with Cluster(3, gateways=1) as cluster:
        node, (gateway,) = cluster.replicas[0], cluster.gateways
        cluster.participant("worker", "worker", "--queue", "default", "--", "wc", "-c", through=[gateway])
        until("the worker", lambda: node.status().get("workers"))
        time.sleep(2)  # For the gateway to settle on a follower.
        replicas = ",".join(replica.ip for replica in cluster.replicas)
        limit("1mbit", f"ip saddr {{{replicas}}} ip daddr {gateway.ip}", queue_packets=30)
        node.save("job", "x" * job_bytes)
        time.sleep(0.3)
        sent_at = now()
        until("the write", lambda: gateway.submit("write", "x", timeout=30)[0] in (200, 201, 202))
        return now() - sent_at


def test() -> None:
    need(seconds_to_save(1) < 5, "the control's write was late")
    # A lost packet can make the gateway leave its home early.
    for _ in range(10):
        seconds = seconds_to_save(1_000_000)
        expect(seconds < 5, f"with a majority, a small write waited {seconds:.1f} s behind a large job")
