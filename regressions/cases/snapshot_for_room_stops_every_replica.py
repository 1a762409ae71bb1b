"""Another file leaves 6 MB on each disk of an idle cluster, whose schedules take 8 MB.

New work must be refused, and no replica may stop. The control has no schedules.
"""

import time

from ..rig import Cluster, expect, fill, need, shell

CORES, SECONDS = 1, 20


def keeps_running(schedules):
    with Cluster(3, disk_mib=400) as cluster:
        leader, spec = cluster.leader(), {"cron": "0 0 1 1 *", "job": {"queue": "q", "payload": "x" * 8000}}
        for number in range(schedules):
            need(leader.call("PUT", f"/v1/schedules/s{number}", spec)[0] == 200, "a schedule was refused")
        disks = [replica.data.parent for replica in cluster.replicas]
        for disk in disks:
            fill(disk, 6000 << 10)
        time.sleep(7)
        all_run = all(replica.is_running() for replica in cluster.replicas)
        for disk in disks:
            shell(f"umount --lazy {disk}")
        return all_run


def test():
    need(keeps_running(schedules=0), "a replica stopped in the control")
    expect(keeps_running(schedules=1000), "idle replicas stopped on their full disks")
