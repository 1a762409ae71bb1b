"""The command must list 32,000 queues with names of 128 bytes, which is within both limits. HTTP is the control."""

from ..rig import Cluster, expect, gavel, until
from ..rig.restores import save_in_order

CORES, SECONDS = 1, 6
QUEUES = 32_000


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas
    save_in_order(node, "backlog", [{"queue": str(n).rjust(128, "q"), "payload": 0} for n in range(QUEUES)])
    until("the list over HTTP", lambda: len(node.read("/v1/queues")["queues"]) == QUEUES)
    done = gavel("queue", "list", *cluster.reach(), check=False)
    expect(done.returncode == 0, f"`gavel queue list` failed: {done.stderr}")
