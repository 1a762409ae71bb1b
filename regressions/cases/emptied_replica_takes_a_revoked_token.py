"""A replica that has lost its disk knows that it lacks the list of revoked tokens. It must not let one of them in."""

from ..rig import Cluster, expect, gavel, until

CORES, SECONDS = 1, 2


def test():
    cluster = Cluster(3, is_secure=True)
    node, authority = cluster.replicas[0], ["--authority", cluster.authority]
    (old,) = (line.split()[0] for line in gavel("token", "list", *authority).stdout.splitlines() if "admin" in line)
    gavel("token", "create", "--role", "admin", "--name", "successor", "--out", "successor.token", *authority)
    flags = ["--endpoints", node.address, "--ca-file", cluster.authority / "ca.pem", "--token-file", "successor.token"]
    gavel("token", "revoke", old, *flags)
    until("the token to be refused, which is the control", lambda: node.call("GET", "/v1/cluster")[0] == 401)
    for replica in cluster.replicas:
        replica.kill()
    node.wipe()
    node.start()
    status = until("an answer", lambda: node.call("GET", "/v1/cluster")[0])
    expect(status != 200, f"an emptied replica answered a revoked token with {status}")
