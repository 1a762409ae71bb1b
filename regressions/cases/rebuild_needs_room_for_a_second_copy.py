"""One bit of a follower's snapshot is flipped, on a disk that is over half full. It must recover by itself.

The control is the same disk once the copy that was set aside has been deleted.
"""

import shutil

from ..rig import Cluster, expect, flip_bit, need, within
from ..rig.queues import finish_jobs

CORES, SECONDS = 2, 25


def recovers(node):
    for _ in range(3):
        node.kill()
        node.start()
        within(10, lambda: not node.is_running() or node.is_ready())
        if node.is_ready():
            return True
    return False


def test():
    cluster = Cluster(3, "--log-mib", 16, "--snapshot-every-mib", 8, disk_mib=512)
    leader = cluster.leader()
    follower = cluster.without(leader)[0]
    finish_jobs(leader, [f"job-{n}" for n in range(4500)], 60_000)
    follower.job("job-4499")
    follower.kill()
    flip_bit(follower.data / "snapshot", 20)
    has_recovered = recovers(follower)
    if not has_recovered:
        shutil.rmtree(follower.data / "damaged")
        need(recovers(follower), "the control failed")
    expect(has_recovered, "the damaged replica had not recovered after three starts")
