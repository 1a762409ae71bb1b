"""A removed replica's key is given to a server outside the group. Clients must not take that for their cluster."""

from ..rig import PEER_PORT, Cluster, expect, gavel, need
from ..rig.cluster import Node

CORES, SECONDS = 1, 3


def test():
    cluster = Cluster(5, is_secure=True)
    removed = cluster.replicas.pop()
    gavel("cluster", "remove", removed.name, *cluster.reach())
    removed.kill()

    outsider = Node(cluster, removed.name, removed.ip)
    gavel("cluster", "init", "--data", "outsider", "--name", outsider.name, "--cluster", cluster.id, "--alone")
    outsider.arguments = ["server", "--data", "outsider", "--witness", "outsider.witness"]
    outsider.arguments += ["--peers", f"{outsider.name}={outsider.ip}:{PEER_PORT}"]
    outsider.arguments += ["--certs", cluster.authority / removed.name]
    outsider.start()
    cluster.await_ready([outsider])
    done = gavel("job", "submit", "job", "--cluster", cluster.id, *cluster.reach([outsider], "client"), check=False)
    need(cluster.replicas[0].job("job").get("code") == "not_found", "the job reached the group")
    expect(done.returncode != 0, "a client took a server with a removed replica's key for its cluster")
