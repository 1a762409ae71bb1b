"""A named worker's machine is suspended before it has reached the cluster, so another is started under its name. The
first then wakes. The later one must keep its name.

A pause stands for the suspension, after which the worker's monotonic clock is set back by as much.
"""

import signal
import time
from pathlib import Path

from ..rig import Cluster, expect, until
from ..rig.clocks import wrong_clock

CORES, SECONDS = 1, 12


def test() -> None:
    cluster = Cluster(1, gateways=1)
    (replica,), (gateway,) = cluster.replicas, cluster.gateways
    offset = Path("clock").absolute()
    offset.write_text("+0\n")
    library = wrong_clock(0)["LD_PRELOAD"]
    clock = {"LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": str(offset), "FAKETIME_NO_CACHE": "1"}
    flags = ["--queue", "default", "--fixed-endpoints", "--echo"]

    gateway.kill()
    first = cluster.participant("worker", "packer", *flags, through=[gateway], **clock)
    time.sleep(1)
    first.send_signal(signal.SIGSTOP)
    paused_at = time.monotonic()
    second = cluster.participant("worker", "packer", *flags, through=[replica])
    until("the second to have the name", lambda: replica.read("/v1/workers")["workers"])
    gateway.start()
    time.sleep(6)
    offset.write_text(f"-{int(time.monotonic() - paused_at)}\n")
    first.send_signal(signal.SIGCONT)
    until("one of them to stop", lambda: first.poll() is not None or second.poll() is not None)
    expect(second.poll() is None, "the earlier worker stopped the later one")
