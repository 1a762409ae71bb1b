"""A gateway's token is replaced as the manual says, and the old one is revoked. That must cause no downtime."""

import time

from ..rig import Cluster, expect, gavel, need, timed_key, within
from ..rig.cluster import Node

CORES, SECONDS = 1, 13


def test():
    cluster = Cluster(1, is_secure=True)
    authority = ["--authority", cluster.authority]
    gateway = Node(cluster, "g1", "127.1.2.1")
    gateway.tls_name = gateway.ip
    gavel("certs", "issue", "--gateway", f"g1={gateway.ip}", *authority)
    create = ["token", "create", "--role", "gateway", "--name", "g1", "--out", "g1.token", *authority]
    gavel(*create)
    (old,) = (line.split()[0] for line in gavel("token", "list", *authority).stdout.splitlines() if "gateway" in line)
    gateway.arguments = ["gateway", "--replicas", cluster.replicas[0].address]
    gateway.arguments += ["--certs", cluster.authority / "g1", "--token-file", "g1.token"]
    gateway.start()
    gateway.save("first")

    def is_cut_off():
        return gateway.submit(timed_key())[1].get("code") == "no_quorum"

    gavel("token", "create", "--role", "gateway", "--name", "another", "--out", "g1.token", *authority)
    expect(not within(2, is_cut_off), "a wrong new token cut a gateway off, although its old one was good")
    gavel(*create)
    time.sleep(5)
    need(not is_cut_off(), "the control failed")
    gavel("token", "revoke", old, *cluster.reach())
    expect(not within(5, is_cut_off), "a gateway that had its new token answered no_quorum")
