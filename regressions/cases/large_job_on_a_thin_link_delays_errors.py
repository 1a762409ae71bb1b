"""A job of 1 MB is crossing a gateway's link of 1 Mbit/s when the majority dies. A small write must be refused in 2 s.

The control has the same link, and a small job.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from ..rig import Cluster, expect, heal, limit, need, now, until
from ..rig.cluster import Node

CORES, SECONDS = 1, 22


@contextmanager
def job_on_a_thin_link(job_bytes: int) -> Iterator[tuple[Cluster, Node]]:
    """A group, and the gateway to which it has begun to send the job."""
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
        yield cluster, gateway


def seconds_to_a_refusal(job_bytes, write_bytes=1):
    with job_on_a_thin_link(job_bytes) as (cluster, gateway):
        for replica in cluster.without(cluster.home(gateway)):
            replica.kill()
        sent_at = now()
        status, answer = gateway.submit("write", "x" * write_bytes, timeout=30)
        need(status in (503, 504), f"the write got {answer}")
        return now() - sent_at


def test():
    need(seconds_to_a_refusal(1) < 2, "the control's error was late")
    # A lost packet can make the gateway leave its home early.
    for _ in range(4):
        seconds = seconds_to_a_refusal(1_000_000)
        expect(seconds < 2, f"with no majority, a small write waited {seconds:.1f} s for its error")
