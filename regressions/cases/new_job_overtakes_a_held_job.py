"""A backup's delayed job falls due while the restored cluster is closed. A job that is saved after that, with the same
concurrency key, must not start before it.

The control is a second key, whose later job is saved just after the reopening."""

import json
import time

from ..rig import Cluster, expect, gavel, need
from ..rig.restores import back_up, run_all

CORES, SECONDS = 1, 22
DELAY_S = 8


def test():
    with Cluster(3) as cluster:
        for name in ("control", "parcel"):
            cluster.replicas[0].save(f"{name}-first", queue=name, delay_ms=DELAY_S * 1000, concurrency_key=name)
        back_up(cluster)

    cluster = Cluster(3, backup=["backup"])
    node = cluster.replicas[0]

    def submit_later_job(name):
        flags = ["--queue", name, "--concurrency-key", name, "--payload", "0", "--json"]
        return json.loads(gavel("job", "submit", *flags, *cluster.reach()).stdout)["key"]

    first = node.job("parcel-first")
    need(first["wait_reason"] == "reopening", f"the restore did not keep the job: {first}")
    time.sleep(max(0, first["due_at_ms"] / 1000 + 1 - time.time()))
    later = submit_later_job("parcel")
    order = run_all(node, "parcel")
    cluster.reopen()

    control = submit_later_job("control")
    need(run_all(node, "control") == ["control-first", control], "the control's jobs ran out of order")
    order += run_all(node, "parcel")
    need(sorted(order) == sorted(["parcel-first", later]), f"these ran: {order}")
    expect(order[0] == "parcel-first", "a job started before an overdue one with its concurrency key")
