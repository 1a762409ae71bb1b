"""A replica starts with a short log that expands to far more. It must not hold all of that in memory at once.

A laggard can have such a log, since what it takes ahead of applying is counted compressed. Here snapshots are rare.
"""

import re
from pathlib import Path

from gavel import Client, JobSpec

from ..rig import MIB, Cluster, disk_mib, expect, need

CORES, SECONDS = 2, 15
BATCHES, JOBS, PAYLOAD = 100, 2000, b"x" * 4000
EXPANDED_MIB = BATCHES * JOBS * len(PAYLOAD) // MIB


def test() -> None:
    cluster = Cluster(1, "--snapshot-every-mib", 100_000, "--backlog-mib", 128)
    (node,) = cluster.replicas
    with Client(node.address) as client:
        for batch in range(BATCHES):
            client.enqueue_many([JobSpec("default", PAYLOAD, key=f"job-{batch}-{nth}") for nth in range(JOBS)])
    node.kill()
    need(not (node.data / "snapshot").exists(), "the log would not be read from its start")
    stored_mib = disk_mib(node.data / "log")

    node.start()
    cluster.await_ready([node])
    peak_mib = int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[0]) // 1024
    expect(peak_mib < stored_mib + EXPANDED_MIB, f"it took {peak_mib} MiB to start with {stored_mib} MiB of log")
