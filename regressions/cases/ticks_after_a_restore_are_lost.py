"""A restored cluster runs for a while, is down for a while, and is then reopened. A schedule's ticks from well after
its first start cannot have run in the lost cluster, so they must not be lost.

The control is never down."""

import time
from datetime import datetime

from ..rig import Cluster, expect, need, until
from ..rig.restores import back_up, listed

CORES, SECONDS = 1, 25
SCHEDULE = {"cron": "* * * * * *", "missed": "all", "job": {"queue": "default", "payload": 0}}
# A restore allows 2 s for clocks, on purpose.
OUTAGE_S, MARGIN_S = 8, 4


def restore():
    with Cluster(1) as cluster:
        need(cluster.replicas[0].call("PUT", "/v1/schedules/often", SCHEDULE)[0] == 200, "no schedule was put")
        back_up(cluster)
    return Cluster(1, backup=["backup"]), time.time()


def late_lost_ticks(cluster, started):
    node = cluster.replicas[0]
    cluster.reopen()
    until("a tick that is not lost", lambda: listed(node, "waiting"))
    ticks = [datetime.strptime(key.split("@")[1], "%Y-%m-%dT%H:%M:%S%z") for key in listed(node, "lost")]
    return sum(tick.timestamp() > started + MARGIN_S for tick in ticks)


def test():
    control, (cluster, started) = restore(), restore()
    time.sleep(10)
    cluster.replicas[0].kill()
    time.sleep(OUTAGE_S)
    cluster.replicas[0].start()
    cluster.await_ready(cluster.replicas)
    need(not late_lost_ticks(*control), "the control lost ticks from after its start")
    lost = late_lost_ticks(cluster, started)
    expect(not lost, f"{lost} ticks from after the restored cluster had started are lost")
