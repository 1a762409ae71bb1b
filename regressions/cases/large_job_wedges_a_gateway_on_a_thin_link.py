"""The replicas can send a gateway 4 Mbit/s. A job of 1 MB must reach the worker behind it.

The control has the same link between the gateway and the worker.
"""

from ..rig import Cluster, expect, heal, limit, need, until, within

CORES, SECONDS = 1, 17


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
