"""Every sync takes 0.9 s, which the limits allow. Writes must not stop for 5 s when the log begins a segment."""

import itertools
import time

from ..rig import MIB, Cluster, Writers, expect, need, now, until

CORES, SECONDS = 1, 30


def test():
    cluster = Cluster(3, slow_disks=True)
    leader = cluster.leader()

    def segment():
        return max(int(path.stem) for path in (leader.data / "log").glob("*.log"))

    first = segment()
    for n in range(15 * MIB // 200_000):
        leader.save(f"filler-{n}", "x" * 200_000)
    for node in cluster.replicas:
        node.slow_down("sync", 900)
    with Writers(cluster.replicas) as small:
        # The replicas first learn how long their syncs take.
        time.sleep(6)
        began = now()
        until("a write on the slow disks, which is the control", lambda: small.have_saved(began))
        need(segment() == first, "the segment ended too soon")
        began = now()
        with Writers(cluster.replicas, "x" * 100_000) as large:
            until("a new segment", lambda: segment() > first, 60)
        turned = now()
        until("a write in the new segment", lambda: small.have_saved(turned), 60)
    times = sorted([began, *(at for _, at in small.saved + large.saved if at > began)])
    gap = max(later - earlier for earlier, later in itertools.pairwise(times))
    print(f"the longest gap was {gap:.1f} s")
    expect(gap <= 5, "nothing was saved for over 5 s as the log began a segment")
