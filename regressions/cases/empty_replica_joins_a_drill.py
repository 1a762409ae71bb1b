"""A drill lists a spare that has joined the live group since the backup. On an empty disk, it joins the drill."""

from ..rig import PEER_PORT, Cluster, expect, gavel, stated_time, until
from ..rig.cluster import Node

CORES, SECONDS = 2, 4


def plan(node: Node, group: list[Node]) -> str:
    peers = ",".join(f"{it.name}={it.ip}:{PEER_PORT}" for it in group)
    node.arguments = ["server", "--data", node.data, "--witness", node.witness, "--peers", peers]
    return peers


def test() -> None:
    live = Cluster(3)
    gavel("cluster", "backup", "backup", *live.reach())
    spare, first, second = (Node(live, f"r{n}", live.replicas[0].ip[:-1] + str(n)) for n in (4, 5, 6))
    replaced = live.replicas.pop()
    plan(spare, [*live.replicas, spare])
    spare.start()
    gavel("cluster", "replace", replaced.name, f"{spare.name}={spare.ip}:{PEER_PORT}", *live.reach())
    spare.wipe()

    drill = [first, second, spare]
    place = ["--data", first.data, "--witness", first.witness, "--name", first.name, "--peers", plan(first, drill)]
    gavel("cluster", "restore", "backup", "--drill", *place, *stated_time())
    plan(second, drill)
    for node in live.replicas:
        node.pause()
    for node in drill:
        node.start()
    until("the drill to serve", first.is_ready)
    until("the spare to serve", spare.is_ready)
    expect(spare.status()["epoch"] < first.status()["epoch"], "a live member's address serves a drill")
