"""Two workers of one name wait for a cluster, and the earlier, whose clock is 3 s fast, reaches it first.

The later must have the name. In the control both clocks are right.
"""

import time

from ..rig import Cluster, expect, need, until
from ..rig.clocks import wrong_clock

CORES, SECONDS = 1, 15


def survivor(ahead_s: int) -> str:
    with Cluster(1, gateways=2) as cluster:
        (replica,), (first, second) = cluster.replicas, cluster.gateways
        flags = ["--queue", "default", "--fixed-endpoints", "--echo"]
        first.kill()
        second.kill()
        earlier = cluster.participant("worker", "packer", *flags, through=[first], **wrong_clock(ahead_s))
        time.sleep(2)
        later = cluster.participant("worker", "packer", *flags, through=[second])
        time.sleep(2)
        first.start()
        until("the earlier one's session", lambda: replica.status().get("workers") == 1)
        second.start()
        until("one of them to stop", lambda: earlier.poll() is not None or later.poll() is not None)
        return "later" if later.poll() is None else "earlier"


def test() -> None:
    need(survivor(ahead_s=0) == "later", "the control's later worker exited")
    expect(survivor(ahead_s=3) == "later", "a worker left its name to an earlier one whose clock is fast")
