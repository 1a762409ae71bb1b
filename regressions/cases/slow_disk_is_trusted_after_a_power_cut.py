"""A slow disk acknowledges after one sync.

So after a power cut it cannot show that it has lost nothing, and `trust-disk` must say so.
"""

from ..rig import Cluster, expect, gavel, need, until

CORES, SECONDS = 1, 12


def test():
    with Cluster(3, slow_disks=True) as cluster:
        leader = cluster.leader()
        slow, away = cluster.without(leader)
        away.kill()
        slow.slow_down("sync", 300)
        for nth in range(5):
            leader.save(f"job-{nth}")
        for node in leader, slow:
            node.kill()
            node.witness.unlink()
        slow.slow_down("sync", 0)
        for node in leader, slow:
            node.start()
            until(f"{node.name} to be up", lambda node=node: node.status().get("role"))

        def trust(node, *flags):
            return gavel("cluster", "trust-disk", node.name, *flags, *cluster.reach([node]), check=False)

        need(trust(leader).returncode == 0, "the quick disk was not trusted")
        refusal = trust(slow)
        expect("--accept-data-loss" in refusal.stderr, "the slow disk was trusted with no word of the risk")
        need(trust(slow, "--accept-data-loss").returncode == 0, "it could not be trusted all the same")
        leader.save("afterwards")
