"""A cluster took one timed key, and was later down for two days. Afterwards it saves jobs for tomorrow, under keys with
no time. A power cut then destroys a majority, and the cluster is restored from the survivor's backup, with
`--trust-backup-time`. No clock is wrong, so those jobs must go on waiting.

The two days pass because everything before the outage runs under `faketime`. The control never took a timed key."""

import os
import time
from pathlib import Path
from unittest.mock import patch

from ..rig import Cluster, expect, gavel, need, until

CORES, SECONDS = 1, 8
DAY_S = 86_400


def states_after_restoring(has_timed_key):
    library = need(sorted(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), "faketime is not installed")[0]
    with patch.dict(os.environ, LD_PRELOAD=str(library), FAKETIME="-2d", FAKETIME_DONT_FAKE_MONOTONIC="1"):
        cluster = Cluster(3)
        if has_timed_key:
            gavel("job", "submit", "--queue", "trial", *cluster.reach())
    with cluster:
        for replica in cluster.replicas:
            replica.kill()
        for replica in cluster.replicas:
            replica.start()
        cluster.await_ready(cluster.replicas)
        survivor = cluster.replicas[0]
        survivor.save("delayed", delay_ms=DAY_S * 1000)
        survivor.save("dated", run_at=time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + DAY_S)))
        # A later write records on the survivor's disk that those are committed.
        for number in range(3):
            survivor.save(f"later-{number}", queue="trial")

        for replica in cluster.replicas:
            replica.kill()
        survivor.start()
        back_up = ["cluster", "backup", "backup", "--replica", survivor.name, *cluster.reach()]
        until("the survivor to apply its log", lambda: survivor.status().get("open_jobs", 0) >= 2 + has_timed_key)
        expect("no second clock" in gavel(*back_up).stdout, "the backup did not say that it has only one clock")

    with Cluster(1, backup=["backup", "--trust-backup-time"]) as restored:
        return [restored.replicas[0].job(key)["state"] for key in ("delayed", "dated")]


def test():
    need(states_after_restoring(False) == ["waiting"] * 2, "the control lost the jobs")
    states = states_after_restoring(True)
    expect(states == ["waiting"] * 2, f"tomorrow's jobs are {states}")
