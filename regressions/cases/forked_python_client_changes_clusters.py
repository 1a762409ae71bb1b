"""A Python client has been served by one cluster. Its address then leads to a drill, and the program forks.

The child's client must keep to the first cluster. The control is the parent's, once its own connection has gone.
"""

import contextlib
import multiprocessing

import gavel

from ..rig import Cluster, expect, need
from ..rig.balancer import Balancer
from ..rig.restores import back_up, listed

CORES, SECONDS = 1, 8


def test():
    cluster = Cluster(1)
    back_up(cluster)
    (live,), (drill,) = cluster.replicas, Cluster(1, backup=["backup", "--drill"]).replicas
    balancer = Balancer(live)
    client = gavel.Client(balancer.address)
    client.enqueue("first")
    balancer.node = drill

    def enqueue(queue):
        with contextlib.suppress(gavel.Error):
            print(client.enqueue(queue, deadline=4))

    child = multiprocessing.get_context("fork").Process(target=enqueue, args=["child"])
    child.start()
    child.join()
    live.kill()
    enqueue("parent")
    need(child.exitcode == 0, "the child failed")
    need(not listed(drill, "waiting", "parent"), "the control's job is in the drill")
    expect(not listed(drill, "waiting", "child"), "after a fork, the client saved a job in the drill")
