"""The replicas can send a gateway 4 Mbit/s. A job of 1 MB must reach the worker behind it.

The same goes for one that is submitted the other way. The control has the same link between the gateway and the worker.
"""

import json
from pathlib import Path

from ..rig import Cluster, expect, gavel, heal, limit, need, until, within

CORES, SECONDS = 1, 10


def test():
    cluster = Cluster(3, gateways=1)
    node, (gateway,) = cluster.replicas[0], cluster.gateways
    cluster.participant("worker", "worker", "--queue", "default", "--", "wc", "-c", through=[gateway])
    until("the worker", lambda: node.status().get("workers"))

    def runs(key, link):
        heal()
        limit("4mbit", link, queue_packets=30)
        node.save(key, "x" * 1_000_000)
        return within(12, lambda: node.job(key)["state"] == "succeeded")

    need(runs("control", f"ip saddr {gateway.ip} ip daddr 127.0.0.1"), "the control failed")
    replicas = ",".join(replica.ip for replica in cluster.replicas)
    has_run = runs("large", f"ip saddr {{{replicas}}} ip daddr {gateway.ip}")
    expect(has_run, "a job that needs 2 s of the link had not run after 12 s")

    heal()
    limit("4mbit", f"ip saddr {gateway.ip} ip daddr {{{replicas}}}", queue_packets=30)
    Path("payload").write_text(json.dumps("x" * 1_000_000))
    submit = ["job", "submit", "upload", "--queue", "unserved", "--payload", "@payload", *cluster.reach([gateway])]
    is_saved = within(12, lambda: gavel(*submit, check=False).returncode == 0)
    expect(is_saved, "a job that needs 2 s of the link could not be submitted in 12 s")
