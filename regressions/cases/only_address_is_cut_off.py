"""A new worker knows one address, whose replica is cut off from the others. It must find the majority within 5 s.

The control is the same worker once the cut has healed.
"""

from ..rig import Cluster, cut, expect, heal, until, within

CORES, SECONDS = 2, 7


def test():
    cluster = Cluster(3)
    lonely, node, _ = cluster.replicas
    cut([lonely], cluster.without(lonely))
    until("the replica to notice", lambda: lonely.call("GET", "/readyz")[0] == 503)
    node.save("job")
    cluster.echo_worker(through=[lonely])

    def has_run():
        return node.job("job")["state"] == "succeeded"

    is_in_time = within(5, has_run)
    heal()
    until("the control", has_run)
    expect(is_in_time, "a worker whose only address was cut off found no other in 5 s")
