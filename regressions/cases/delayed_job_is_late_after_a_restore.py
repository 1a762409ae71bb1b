"""A job has a delay of 30 s, and its backup is restored 8 s later. It must start about 30 s after it was submitted."""

import time

from ..rig import Cluster, expect, gavel, need, now, until

CORES, SECONDS = 1, 35
DELAY_S, AGE_S = 30, 8


def test():
    with Cluster(1) as cluster:
        began = now()
        cluster.replicas[0].save("delayed", delay_ms=DELAY_S * 1000)
        gavel("cluster", "backup", "backup", *cluster.reach())
    time.sleep(AGE_S)

    cluster = Cluster(1, backup=["backup", "--rerun-jobs"])
    cluster.echo_worker()
    cluster.reopen()
    until("the job to run", lambda: cluster.replicas[0].job("delayed")["state"] == "succeeded")
    late_s = now() - began - DELAY_S
    need(late_s >= 0, "the job started early")
    expect(late_s < AGE_S / 2, f"the job started {late_s:.0f} s late")
