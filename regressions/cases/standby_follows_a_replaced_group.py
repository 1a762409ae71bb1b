"""A standby's source is the last of its group to be replaced, and an old chain of exports cannot be deleted.

It must go on copying from the new replicas, and exporting.
"""

from pathlib import Path

from ..rig import PEER_PORT, Cluster, expect, gavel, shell, spawn, until, within
from ..rig.cluster import Node

CORES, SECONDS = 2, 8


def replace(cluster: Cluster, old: Node, number: int) -> None:
    new = Node(cluster, f"r{number}", old.ip[:-1] + str(number))
    cluster.replicas = [*cluster.without(old), new]
    peers = ",".join(f"{node.name}={node.ip}:{PEER_PORT}" for node in cluster.replicas)
    new.arguments = ["server", "--data", new.data, "--witness", new.witness, "--peers", peers]
    new.start()
    gavel("cluster", "replace", old.name, f"{new.name}={new.ip}:{PEER_PORT}", *cluster.reach())
    cluster.await_ready(cluster.replicas)
    old.kill()


def holds_jobs(count: int) -> bool:
    verified = gavel("cluster", "verify", "--standby", "copy", "--json", check=False)
    return f'"open_jobs":{count},' in "".join(verified.stdout.split())


def test() -> None:
    cluster = Cluster(3)
    held = Path("exports/chain-20200101T000000.000Z/held")
    held.mkdir(parents=True)
    shell(f"mount -t tmpfs held {held} && touch -d '8 days ago' {held.parent}")
    Path("exports/chain-20200102T000000.000Z/later").mkdir(parents=True)
    # It starts with one replica, and keeps to a source that does not fail.
    source = cluster.without(cluster.leader())[0]
    flags = ["--data", "copy", "--every", "50ms", "--export", "exports", "--export-every", "100ms"]
    cluster.others.append(spawn("standby", "standby", *flags, *cluster.reach([source])))
    until("a first copy", lambda: holds_jobs(0))
    expect(within(20, lambda: list(Path("exports").glob("*/*.backup"))), "an old chain that stays stops all exports")

    for number, old in enumerate(cluster.without(source), 4):
        replace(cluster, old, number)
    # Enough increments for it to have read the members again.
    for count in range(1, 31):
        source.save(f"job-{count}")
        until("the standby to copy", lambda count=count: holds_jobs(count))
    replace(cluster, source, 6)
    cluster.replicas[0].save("after")
    expect(within(20, lambda: holds_jobs(31)), "the standby has lost its group")
