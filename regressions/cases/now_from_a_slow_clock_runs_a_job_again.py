"""A delayed job runs after the backup. The restoring machine's clock is slow, and `--now` is read from it, so by both
the job is not yet due. The new replicas' clocks are right, and it must not run again."""

import os
import time
from unittest.mock import patch

from ..rig import Cluster, expect, gavel, need, until
from ..rig.clocks import wrong_clock
from ..rig.restores import back_up, run_all, take

CORES, SECONDS = 1, 35
DELAY_S = 15


def test() -> None:
    cluster = Cluster(3)
    first = cluster.replicas[0]
    first.save("reminder", delay_ms=DELAY_S * 1000)
    back_up(cluster)
    backed_up = time.time()
    until("the job to run", lambda: take(first))
    for node in cluster.replicas:
        node.wipe()

    slow_time = backed_up + 2
    place = ["--data", first.data, "--witness", first.witness, "--name", first.name, "--peers", cluster.peers]
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(slow_time))
    with patch.dict(os.environ, wrong_clock(slow_time - time.time())):
        gavel("cluster", "restore", "backup", *place, "--now", now)
    for node in cluster.replicas:
        node.start()
    cluster.await_ready(cluster.replicas)
    need(first.job("reminder")["state"] == "waiting", "the restore did not keep the job")
    cluster.reopen()
    expect(run_all(first) == [], "the job ran again")
    expect(first.job("reminder")["state"] == "lost", "the job is not listed as lost")
