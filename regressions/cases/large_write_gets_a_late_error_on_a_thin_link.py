"""A job of 1 MB is crossing a gateway's thin link when the majority dies. A write of 20 kB must be refused in 2 s.

So must a job of 1 MB that is itself crossing, towards the replicas.
"""

import threading
import time

from ..rig import Cluster, expect, limit, need, now
from .large_job_on_a_thin_link_delays_errors import seconds_to_a_refusal

CORES, SECONDS = 1, 49


def seconds_to_an_uploads_refusal() -> float:
    with Cluster(3, gateways=1) as cluster:
        (gateway,) = cluster.gateways
        time.sleep(2)  # For the gateway to settle on a follower.
        replicas = ",".join(replica.ip for replica in cluster.replicas)
        limit("1mbit", f"ip saddr {gateway.ip} ip daddr {{{replicas}}}", queue_packets=30)
        for replica in cluster.without(cluster.home(gateway)):
            threading.Timer(1, replica.kill).start()
        killed_at = now() + 1
        status, answer = gateway.submit("write", "x" * 1_000_000, timeout=30)
        need(status in (503, 504) and now() > killed_at, f"the write got {answer}")
        return now() - killed_at


def test():
    seconds = seconds_to_an_uploads_refusal()
    expect(seconds < 2, f"with no majority, a write that was crossing waited {seconds:.1f} s for its error")
    # A lost packet can make the gateway leave its home early.
    for _ in range(10):
        seconds = seconds_to_a_refusal(1_000_000, write_bytes=20_000)
        expect(seconds < 2, f"with no majority, a large write waited {seconds:.1f} s for its error")
