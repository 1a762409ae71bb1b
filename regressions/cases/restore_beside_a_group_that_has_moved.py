"""A group serves at new addresses in `--peers`. A restore of a backup from since then must find that it still runs."""

from ..rig import PEER_PORT, Cluster, expect, gavel, stated_time

CORES, SECONDS = 2, 4


def test() -> None:
    cluster = Cluster(3)
    moved = cluster.peers.replace(f":{PEER_PORT}", f":{PEER_PORT + 1}")
    for node in cluster.replicas:
        node.kill()
        node.arguments[node.arguments.index(cluster.peers)] = moved
    for node in cluster.replicas:
        node.start()
    cluster.await_ready(cluster.replicas)
    gavel("cluster", "backup", "backup", *cluster.reach())
    place = ["--data", "restored", "--name", "new", "--peers", f"new=127.9.9.9:{PEER_PORT}", *stated_time()]
    restored = gavel("cluster", "restore", "backup", *place, check=False)
    expect("still running" in restored.stderr, "a restore passed beside the running group")
