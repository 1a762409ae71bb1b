"""A gateway can send the replicas 1.5 Mbit/s. Its worker's heartbeats wait behind a caller's job of 1 MB.

That takes longer than a lease, and must not cost the worker its job.
"""

import json
from pathlib import Path

from ..rig import Cluster, expect, gavel, limit, until

CORES, SECONDS = 1, 12


def test():
    cluster = Cluster(1, gateways=1)
    (node,), (gateway,) = cluster.replicas, cluster.gateways
    cluster.participant("worker", "worker", "--queue", "default", "--", "sleep", "300", through=[gateway])
    node.save("long", at_most_once=True)
    until("the job to start", lambda: node.job("long")["state"] == "running")
    limit("1500kbit", f"ip saddr {gateway.ip} ip daddr {node.ip}", queue_packets=30)
    Path("payload").write_text(json.dumps("x" * 1_000_000))
    submit = ["job", "submit", "large", "--queue", "unserved", "--payload", "@payload", "--timeout", "30s"]
    until("the upload", lambda: gavel(*submit, *cluster.reach([gateway]), check=False).returncode == 0, 90)
    state = node.job("long")["state"]
    expect(state == "running", f"the worker's job is {state}")
