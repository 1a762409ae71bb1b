"""Every member loses power as soon as `gavel cluster replace` has said that it is done. All return, and must serve.

The window is under 200 ms, so that is demanded up to thirty times.
"""

from ..rig import PEER_PORT, Cluster, expect, gavel, within
from ..rig.cluster import Node

CORES, SECONDS = 2, 14


def serves_after_the_cut():
    with Cluster(5) as cluster:
        dead, new = cluster.replicas.pop(), Node(cluster, "r6", cluster.replicas[0].ip[:-1] + "6")
        dead.kill()
        cluster.replicas.append(new)
        peers = ",".join(f"{node.name}={node.ip}:{PEER_PORT}" for node in cluster.replicas)
        new.arguments = ["server", "--data", new.data, "--witness", new.witness, "--peers", peers]
        new.start()
        cluster.replicas[0].save("job")
        gavel("cluster", "replace", dead.name, f"{new.name}={new.ip}:{PEER_PORT}", *cluster.reach())
        for node in cluster.replicas:
            node.process.kill()
        for node in cluster.replicas:
            node.kill()
            node.witness.unlink()
        for node in cluster.replicas:
            node.start()
        return within(10, lambda: any(node.is_ready() for node in cluster.replicas))


def test():
    for cut in range(1, 31):
        print(f"cut {cut}")
        expect(serves_after_the_cut(), "every member is back on its own disk, and none serves")
