"""A schedule is changed, after the backup, from every second to once a year. After the restore it is put again before
the reopening, as the runbook says. The yearly job must not then run for the replaced expression's ticks.

The control deletes the schedule before it puts it again."""

import time

from ..rig import Cluster, expect, need, within
from ..rig.restores import back_up, listed

CORES, SECONDS = 1, 18
OFTEN, YEARLY = "* * * * * *", "0 0 1 1 *"


def put(node, name, cron):
    status, answer = node.call("PUT", f"/v1/schedules/{name}", {"cron": cron, "job": {"queue": name, "payload": cron}})
    need(status == 200, f"a put got {answer}")


def test():
    with Cluster(1) as cluster:
        for name in ("changed", "control"):
            put(cluster.replicas[0], name, OFTEN)
        back_up(cluster)
        for name in ("changed", "control"):
            put(cluster.replicas[0], name, YEARLY)

    cluster = Cluster(1, backup=["backup"])
    (node,) = cluster.replicas
    time.sleep(10)
    need(node.call("DELETE", "/v1/schedules/control")[0] in (200, 204), "the control was not deleted")
    for name in ("changed", "control"):
        put(node, name, YEARLY)
    cluster.reopen()
    has_ticked = within(3, lambda: listed(node, "waiting", "changed"))
    need(not listed(node, "waiting", "control"), "the control made jobs")
    expect(not has_ticked, "the yearly job was enqueued for ticks of the expression that it had replaced")
