"""A group grows from three to five, with `c` away for as much of that as is allowed. Then two disks of the five go back
to before that.
"""

import shutil

from ..rig import PEER_PORT, Cluster, expect, gavel, within
from ..rig.cluster import Node

CORES, SECONDS = 2, 20


def test():
    cluster = Cluster(3)
    a, b, c = cluster.replicas
    a.save("before-the-copy")
    for node in a, b, c:
        node.pause()
    old = [shutil.copytree(node.data, f"{node.data}.old") for node in (a, b)]
    a.resume(), b.resume(), c.kill()

    newcomers = [Node(cluster, f"r{n}", f"127.1.1.{n}") for n in (4, 5)]
    peers = ",".join(f"{node.name}={node.ip}:{PEER_PORT}" for node in cluster.replicas + newcomers)
    for node in newcomers:
        node.arguments = ["server", "--data", node.data, "--witness", node.witness, "--peers", peers]
        node.start()
        add = ["cluster", "add", f"{node.name}={node.ip}:{PEER_PORT}", *cluster.reach([a, b])]
        if gavel(*add, "--timeout", "3s", check=False).returncode:
            c.start()
            gavel(*add)
            c.kill()
    a.save("acknowledged")

    for node in newcomers:
        node.pause()
    for node, disk in zip((a, b), old, strict=True):
        node.wipe()
        shutil.move(disk, node.data)
        node.witness.unlink()
    for node in a, b, c:
        node.start()
    expect(not within(8, lambda: a.call("GET", "/v1/jobs/acknowledged")[0] == 404), "an acknowledged job is not_found")
