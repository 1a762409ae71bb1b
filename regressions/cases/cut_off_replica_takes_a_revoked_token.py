"""A token is revoked while one replica is down. That one then runs alone, and must refuse the token a backup."""

from ..rig import Cluster, expect, gavel, until

CORES, SECONDS = 1, 3


def test():
    cluster = Cluster(3, is_secure=True)
    node, *others = cluster.replicas
    create = ["token", "create", "--role", "admin", "--name", "left", "--out", "left.token"]
    left = gavel(*create, "--authority", cluster.authority).stdout.strip()
    node.kill()
    until("the revocation", lambda: gavel("token", "revoke", left, *cluster.reach(others), check=False).returncode == 0)
    for replica in others:
        replica.kill()
    node.start()
    until("an answer", lambda: node.status().get("name"))
    flags = ["--endpoints", node.address, "--ca-file", cluster.authority / "ca.pem", "--token-file", "left.token"]
    done = gavel("cluster", "backup", "backup", "--replica", node.name, *flags, check=False)
    expect(done.returncode == 9, "a replica that missed a revocation did not refuse the token")
