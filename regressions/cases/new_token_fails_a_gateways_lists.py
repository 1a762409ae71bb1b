"""A gateway's token is replaced while every replica serves. Its lists and changes of queues must go on.

The control is the same calls before the first replacement.
"""

from ..rig import Cluster, expect, gavel, need, within
from ..rig.cluster import Node

CORES, SECONDS = 1, 18


def test():
    cluster = Cluster(3, is_secure=True)
    authority = ["--authority", cluster.authority]
    gateway = Node(cluster, "g1", "127.1.2.1")
    gateway.tls_name = gateway.ip
    gavel("certs", "issue", "--gateway", f"g1={gateway.ip}", *authority)
    create = ["token", "create", "--role", "gateway", "--name", "g1", "--out", "g1.token", *authority]
    gavel(*create)
    gateway.arguments = ["gateway", "--replicas", ",".join(node.address for node in cluster.replicas)]
    gateway.arguments += ["--certs", cluster.authority / "g1", "--token-file", "g1.token"]
    gateway.start()
    gateway.save("first")

    def is_refused():
        return gateway.call("GET", "/v1/queues")[1].get("code") == "no_quorum"

    need(not within(3, is_refused), "the control failed")
    for _ in range(10):
        gavel(*create)
        expect(not within(1.3, is_refused), "a gateway whose token had just been replaced answered no_quorum")
