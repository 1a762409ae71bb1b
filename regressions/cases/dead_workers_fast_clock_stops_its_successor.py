"""A named worker whose clock is 10 s fast dies as an outage begins, and another is started under its name.

The successor must serve after the outage, and so must one whose own clock is slow. In the control both are right.
"""

import time

from ..rig import Cluster, expect, need, now, until
from ..rig.clocks import wrong_clock

CORES, SECONDS = 1, 13
AHEAD_S = 10


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas

    def start(name, **clock):
        return cluster.participant("worker", name, "--queue", name, "--echo", **clock)

    began = now()
    firsts = [start("control", **wrong_clock(0)), start("packer", **wrong_clock(AHEAD_S)), start("slow")]
    until("their sessions", lambda: node.status().get("workers") == 3)
    time.sleep(1)  # Ages are told apart only to within the time that an answer takes.
    node.kill()
    for first in firsts:
        first.kill()
    successors = {name: start(name) for name in ("control", "packer")}
    successors["slow"] = start("slow", **wrong_clock(-AHEAD_S))
    need(now() < began + AHEAD_S - 2, "the successors started too late")
    time.sleep(AHEAD_S + 1)
    node.start()

    def serves(name):
        node.save(name, queue=name)
        until("a result or an exit", lambda: node.job(name)["state"] == "succeeded" or successors[name].poll())
        return successors[name].poll() is None

    need(serves("control"), "the control's successor exited")
    expect(serves("packer"), "a new worker left its name to a dead one")
    expect(serves("slow"), "a new worker whose clock is slow left its name to a dead one")
