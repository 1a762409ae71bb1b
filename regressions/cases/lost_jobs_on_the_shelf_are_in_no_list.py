"""A backlog, half of it at-most-once, is restored with --rerun-jobs. Once the cluster is reopened, every job must be
listed as waiting or as lost, although no worker serves the queue yet.

Part of the backlog is on the shelf. The control's is all in memory."""

import json

from ..rig import Cluster, expect, gavel, need, within
from ..rig.restores import back_up, listed, save_in_order

CORES, SECONDS = 1, 22
JOBS = [{"key": f"job-{n}", "queue": "default", "payload": "x" * 1500, "at_most_once": n % 2 == 0} for n in range(2000)]
LOST = len(JOBS) // 2


def restore(*flags):
    with Cluster(1, *flags) as cluster:
        save_in_order(cluster.replicas[0], "batch", JOBS)
        back_up(cluster)
    return Cluster(1, *flags, backup=["backup", "--rerun-jobs"])


def lost_jobs(cluster):
    """How many are listed, and how many `gavel cluster doubts` counts."""
    node = cluster.replicas[0]
    cluster.reopen()
    within(5, lambda: len(listed(node, "lost")) == LOST)
    need(len(listed(node, "waiting")) == len(JOBS) - LOST, "the wrong jobs are waiting")
    counted = json.loads(gavel("cluster", "doubts", "--json", *cluster.reach()).stdout)["lost_jobs"]
    return len(listed(node, "lost")), counted


def test():
    in_memory, on_shelf = restore(), restore("--backlog-mib", 8)
    need(lost_jobs(in_memory) == (LOST, LOST), "the control's lost jobs are not all listed")
    in_list, counted = lost_jobs(on_shelf)
    expect(in_list == counted == LOST, f"of {LOST} lost jobs, {in_list} are listed and {counted} are counted")
