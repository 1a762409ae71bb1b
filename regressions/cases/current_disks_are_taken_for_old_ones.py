"""The replicas were started on old copies of their disks, and a shard says that the cluster has lost work. The runbook
says to stop every replica, to delete its witness, and to start them on their current disks. The cluster must then
serve, with that work. If the witnesses are kept, it must refuse until the operator accepts the loss of what the old
disks took, and must then have that work all the same."""

import shutil

from ..rig import Cluster, expect, gavel, need, until, within
from ..rig.cluster import Node

CORES, SECONDS = 1, 18
PARTS = {"stock": {"item": "a", "add": 1}}


def restart(cluster, change, reboots=False):
    for node in cluster.replicas:
        node.process.terminate()
    for node in cluster.replicas:
        node.process.wait()
        change(node.data)
        if reboots:
            node.witness.unlink()
    for node in cluster.replicas:
        node.start()


def swap(data):
    data.rename(f"{data}.aside")
    shutil.move(f"{data}.other", data)
    shutil.move(f"{data}.aside", f"{data}.other")


def trust(node: Node) -> None:
    command = "cluster", "trust-disk", node.name, "--accept-data-loss", *node.cluster.reach()
    until("its disk to be trusted", lambda: node.is_ready() or not gavel(*command, check=False).returncode)


def serves_again(keeps_witnesses: bool) -> bool:
    with Cluster(3) as cluster:
        node, shard = cluster.replicas[0], cluster.shard("stock")
        restart(cluster, lambda data: shutil.copytree(data, f"{data}.other"))
        until("a transaction", lambda: node.transact("saved", PARTS, "applied")[1].get("applied"))
        restart(cluster, swap, reboots=True)
        cluster.await_ready(cluster.replicas)
        until("the shard to exit", lambda: shard.poll() is not None)
        need("the cluster has lost work" in gavel("cluster", "shards", *cluster.reach()).stdout, "no loss was noticed")

        restart(cluster, swap, reboots=not keeps_witnesses)
        if keeps_witnesses:
            expect(not within(3, node.is_ready), "the witnesses did not object to disks that lack their marks")
            for replica in cluster.replicas:
                trust(replica)
        return within(10, node.is_ready) and node.read("/v1/transactions/saved").get("state") == "committed"


def test():
    expect(serves_again(keeps_witnesses=False), "the replicas do not serve on their current disks")
    expect(serves_again(keeps_witnesses=True), "trusting the current disks does not bring the work back")
