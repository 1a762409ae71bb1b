"""The disks are full for 8 s, under a schedule that ticks each second and skips the ticks that are over 2 s late.

Once there is room again, no tick that was missed may get a job. The control is the time before the disks fill.
"""

import time
from datetime import datetime

from ..rig import MIB, Cluster, expect, fill, need, timed_key, until

CORES, SECONDS = 1, 15


def test():
    cluster = Cluster(3, disk_mib=400)
    leader = cluster.leader()
    schedule = {"cron": "* * * * * *", "missed": "skip", "missed_after_ms": 2000, "job": {"queue": "q", "payload": 0}}
    need(leader.call("PUT", "/v1/schedules/reminder", schedule)[0] == 200, "the schedule was refused")

    def worst_lateness():
        jobs = need(leader.read("/v1/jobs?state=waiting&queue=q")["jobs"], "no tick has a job")
        ticks = [datetime.fromisoformat(job["key"].split("@")[1]).timestamp() for job in jobs]
        return max(job["details"]["saved_at_ms"] / 1000 - tick for job, tick in zip(jobs, ticks, strict=True))

    time.sleep(3)
    need(worst_lateness() < 2, "a tick was late although the disks had room")
    fillers = [fill(replica.data.parent, 15 * MIB) for replica in cluster.replicas]
    until("a refusal", lambda: "disks" in leader.submit(timed_key())[1].get("detail", ""), 8)
    time.sleep(8)
    for filler in fillers:
        filler.unlink()
    leader.save("after")
    time.sleep(1)
    late = worst_lateness()
    expect(late < 4, f"a tick that was to be skipped got its job {late:.0f} s late")
