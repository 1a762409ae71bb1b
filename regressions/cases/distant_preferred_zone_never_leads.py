"""The preferred zone comes back, far from the other two, under 2,000 jobs a second. It must get the leadership.

The control is the same once the load has stopped. The bug shows from 80 ms, but only at 1,000 entries a second.
"""

from ..rig import Cluster, expect, need, until, within
from ..rig.distance import move_away
from ..rig.steady import steady_jobs

CORES, SECONDS = 2, 25


def test():
    cluster = Cluster(3)
    near, other, preferred = cluster.replicas
    for node in cluster.replicas:
        node.kill()
        node.arguments += ["--zone", f"zone-{node.name}", "--leader-zones", f"zone-{preferred.name},zone-{near.name}"]
    move_away(preferred.ip, round_trip_ms=120)
    near.start()
    other.start()
    until("the second zone to lead", lambda: cluster.leader() is near)
    cluster.await_ready([other])

    def is_offered():
        """Whether it then keeps the leadership is the question of `voters_depose_a_distant_winner`."""
        return cluster.leader() is preferred or "over to a preferred zone" in near.log()

    with steady_jobs(other, 2000):
        preferred.start()
        cluster.await_ready([preferred])
        offered_under_load = within(12, is_offered)

    need(within(30, is_offered), "the control failed")
    expect(offered_under_load, "the preferred zone served for 12 s under load, and did not get the leadership")
