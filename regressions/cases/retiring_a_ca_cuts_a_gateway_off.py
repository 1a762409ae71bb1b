"""The CA is replaced as docs/security.md says. A gateway must refuse no call meanwhile."""

from ..rig import Cluster, expect, gavel, timed_key, within
from ..rig.cluster import Node

CORES, SECONDS = 1, 7


def test():
    cluster = Cluster(1, is_secure=True)
    authority = ["--authority", cluster.authority]
    gateway = Node(cluster, "g1", "127.1.2.1")
    gateway.tls_name = gateway.ip
    gavel("certs", "issue", "--gateway", f"g1={gateway.ip}", *authority)
    gavel("token", "create", "--role", "gateway", "--name", "g1", "--out", "g1.token", *authority)
    gateway.arguments = ["gateway", "--replicas", cluster.replicas[0].address]
    gateway.arguments += ["--certs", cluster.authority / "g1", "--token-file", "g1.token"]
    gateway.start()
    gateway.save("first")

    for step in ["rotate ca", "renew", "retire ca"]:
        gavel("certs", *step.split(), *authority)
        is_cut_off = within(2, lambda: gateway.submit(timed_key())[1].get("code") == "no_quorum")
        expect(not is_cut_off, f"a gateway answered no_quorum after `gavel certs {step}`")
