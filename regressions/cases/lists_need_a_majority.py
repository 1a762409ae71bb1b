"""The listing commands must answer from a lone replica. The control is the same list over HTTP."""

from ..rig import Cluster, expect, gavel, need, until

CORES, SECONDS = 1, 4


def test():
    cluster = Cluster(3)
    survivor, *others = cluster.replicas
    survivor.save("job", queue="shipping")
    for node in others:
        node.kill()
    until("the survivor to notice", lambda: not survivor.is_ready())
    need(survivor.read("/v1/queues?stale=true")["queues"], "the control failed")
    listing = gavel("queue", "list", *cluster.reach(), check=False).stdout
    expect("shipping" in listing, "`gavel queue list` gives no list without a majority")
