"""One replica of three misses 15 MB, and the leader can send 20 Mbit/s. The third dies as it returns, under load.

Catching up must cost no election, hold up no heartbeat for long, and send little twice.
"""

import re

from ..rig import Cluster, Writers, expect, in_parallel, limit, need, now, shell, until
from ..rig.cluster import Node

CORES, SECONDS = 2, 12
JOBS, JOB_BYTES = 300, 50_000


def leave_behind(cluster: Cluster, laggard: Node, leader: Node) -> None:
    laggard.kill()
    in_parallel(lambda n: leader.save(f"missed-{n}", "x" * JOB_BYTES), range(JOBS))
    cluster.lead(leader)
    limit("20mbit", f"ip saddr {leader.ip} ip daddr != 127.0.0.1")


def test() -> None:
    cluster = Cluster(3)
    laggard, leader, victim = cluster.replicas
    leave_behind(cluster, laggard, leader)
    missed = leader.status()["applied_index"]
    laggard.start()
    start = until("the laggard to start", lambda: laggard.status().get("last_index"))
    until("the laggard to gain", lambda: laggard.status()["last_index"] > start)
    epoch = leader.status()["epoch"]
    victim.kill()
    need(laggard.status()["applied_index"] < missed, "the laggard has caught up already")

    delays: list[float] = []

    def has_resumed() -> bool:
        delays.append(leader.metric("gavel_peer_delay_seconds", laggard.name))
        return writers.have_saved(since)

    since = now()
    with Writers([leader, laggard]) as writers:
        until("writes to resume", has_resumed, 120)
    expect(leader.status()["epoch"] == epoch, "catching up cost an election")
    expect(max(delays) < 0.5, f"heartbeats waited {max(delays):.1f} s behind the log")
    sent = int(re.findall(r"Sent (\d+) bytes", shell("tc -s class show dev lo"))[0])
    expect(sent < JOBS * JOB_BYTES / 0.8, f"the link carried {sent} bytes, so over a fifth of it was wasted")
