"""A dead replica is replaced by one with a slower disk, under 2,000 jobs a second. The change must finish by itself.

The control is the same once the load has stopped. The bug shows with syncs of 100 ms, but a lull of that long hides it.
"""

from ..rig import PEER_PORT, Cluster, disks, expect, gavel, need
from ..rig.cluster import Node
from ..rig.steady import steady_jobs

CORES, SECONDS = 2, 20
SAVED_AND_UNFINISHED = 7


def test():
    cluster = Cluster(3)
    follower, dead = cluster.without(cluster.leader())
    dead.kill()

    newcomer = Node(cluster, "r4", dead.ip.rpartition(".")[0] + ".4")
    peer = f"r4={newcomer.ip}:{PEER_PORT}"
    newcomer.arguments = ["server", "--data", newcomer.data, "--witness", newcomer.witness]
    newcomer.arguments += ["--peers", f"{cluster.peers},{peer}"]
    newcomer.options = disks.slow_disk_variables(newcomer.data)
    newcomer.slow_down("sync", 250)

    def replace():
        return gavel("cluster", "replace", dead.name, peer, "--timeout", "15s", *cluster.reach(), check=False)

    with steady_jobs(follower, 2000):
        newcomer.start()
        under_load = replace()
        need(under_load.returncode in (0, SAVED_AND_UNFINISHED), under_load.stderr)
        cluster.await_ready([newcomer])

    need(replace().returncode == 0, "the control failed")
    expect(under_load.returncode == 0, "the newcomer serves, and had no vote after 15 s under load")
