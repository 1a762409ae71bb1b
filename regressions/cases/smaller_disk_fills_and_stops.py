"""One follower has a smaller disk than the others. Work may be refused, but that follower must not stop."""

from ..rig import Cluster, expect, in_parallel, need, shell, within
from ..rig.queues import noise

CORES, SECONDS = 2, 10


def test():
    cluster = Cluster(3, "--log-mib", 8, "--snapshot-every-mib", 4, disk_mib=2048)
    leader = cluster.leader()
    follower = cluster.without(leader)[0]
    shell(f"mount -o remount,size=64m {follower.data.parent}")
    in_parallel(lambda number: leader.submit(f"job-{number}", noise(200_000)), range(600), threads=2)
    need(leader.is_running(), "a replica with a large disk stopped")
    # One that has fallen far behind waits for room, where another exits.
    is_full = within(60, lambda: "No space left" in follower.log() or "replica's disk has no room" in follower.log())
    expect(not is_full, "the smaller disk has filled, and its replica does not serve")
