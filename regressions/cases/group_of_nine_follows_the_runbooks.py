"""A group of nine, which is the largest, must be able to replace a dead replica, and to be restored."""

from ..rig import PEER_PORT, Cluster, expect, gavel, within
from ..rig.cluster import Node

CORES, SECONDS = 2, 10


def test():
    with Cluster(9) as cluster:
        dead, new = cluster.replicas.pop(), Node(cluster, "r10", cluster.replicas[0].ip + "0")
        dead.kill()
        cluster.replicas.append(new)
        peers = ",".join(f"{node.name}={node.ip}:{PEER_PORT}" for node in cluster.replicas)
        new.arguments = ["server", "--data", new.data, "--witness", new.witness, "--peers", peers]
        new.start()
        newcomer = f"{new.name}={new.ip}:{PEER_PORT}"
        replaced = gavel("cluster", "replace", dead.name, newcomer, "--retry-for", "20s", *cluster.reach(), check=False)
        expect(replaced.returncode == 0, f"the replacement was refused: {replaced.stderr}")
        gavel("cluster", "backup", "backup", "--retry-for", "20s", *cluster.reach())

    restored = Cluster(9, backup=["backup"])
    is_whole = within(60, lambda: "9 of 9" in gavel("cluster", "status", *restored.reach(), check=False).stdout)
    expect(is_whole, "the restored group has not grown back to nine")
