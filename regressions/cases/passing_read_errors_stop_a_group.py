"""Two replicas of three each fail to read a sector for one start. Their disks then read well, and all must serve.

The control is the same on one replica.
"""

from ..rig import Cluster, expect, need, within
from ..rig.weak_sector import run_once_with_weak_sector

CORES, SECONDS = 1, 35


def serves_again(afflicted):
    with Cluster(3) as cluster:
        for number in range(300):
            cluster.replicas[0].save(f"job-{number}", "x" * 200)
        for node in cluster.replicas:
            node.kill()
        for node in cluster.replicas[:afflicted]:
            run_once_with_weak_sector(node, failures=1000)
        for node in cluster.replicas:
            node.start()
        return within(10, cluster.replicas[-1].is_ready)


def test():
    need(serves_again(afflicted=1), "the control failed")
    expect(serves_again(afflicted=2), "every disk reads well again, and the group does not serve")
