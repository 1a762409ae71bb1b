"""The preferred zone is 80 ms from the other replicas. With no load and no fault, a hand-over to it must succeed.

The control is a hand-over between neighbours. Most fail and not all, so the promise is demanded twelve times.
"""

import time

from ..rig import Cluster, expect, need
from ..rig.distance import move_away

CORES, SECONDS = 1, 8


def test():
    cluster = Cluster(5)
    first, second, *_, preferred = cluster.replicas
    for node, zone in zip(cluster.replicas, "aabbc", strict=True):
        node.kill()
        node.arguments += ["--zone", zone, "--leader-zones", "c"]
    move_away(preferred.ip, round_trip_ms=80)
    for node in cluster.replicas:
        node.start()
    cluster.await_ready(cluster.replicas)

    def epochs_to_reach(successor):
        cluster.lead(first)
        time.sleep(0.5)
        before = first.status()["epoch"]
        cluster.lead(successor)
        return successor.status()["epoch"] - before

    need(all(epochs_to_reach(second) == 1 for _ in range(3)), "the control failed")
    for _ in range(12):
        epochs = epochs_to_reach(preferred)
        expect(epochs == 1, f"a hand-over to the preferred zone took {epochs} epochs")
