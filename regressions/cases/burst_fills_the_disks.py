"""Sixteen callers pour jobs of 1 MB onto small disks, and then the operator cancels them all.

New work must be refused in time, no replica may stop, and work must be taken again afterwards.
"""

import time

from ..rig import Cluster, expect, gavel, in_parallel, need, now, timed_key, within

CORES, SECONDS = 4, 20


def test():
    cluster = Cluster(3, "--shelf-gib", 1, disk_mib=600)
    leader, payload, refusals, deadline = cluster.leader(), "x" * 1_000_000, [], now() + 120

    def all_run():
        return all(replica.is_running() for replica in cluster.replicas)

    def pour(_):
        while all_run() and len(refusals) < 400 and now() < deadline:
            if "disks" in leader.submit(timed_key(), payload)[1].get("detail", ""):
                refusals.append(now())
                time.sleep(0.2)

    in_parallel(pour, range(16), threads=16)
    expect(all_run(), "a burst stopped a replica")
    need(len(refusals) >= 400, "the disks did not fill")
    cancelled = gavel("job", "cancel", "--queue", "default", *cluster.reach(), check=False)
    expect(all_run() and cancelled.returncode == 0, f"cancelling failed: {cancelled.stderr}")
    expect(within(30, lambda: leader.submit("after")[0] == 200), "new work is still refused")
