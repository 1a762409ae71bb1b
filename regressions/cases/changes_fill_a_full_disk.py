"""Programs put their schedules at each start, and may crash in a loop while the disks are full.

Those puts must be obeyed, and must leave nothing on disk for good. The control has room, so each leaves a record.
"""

import re

from ..rig import MIB, Cluster, expect, fill, gavel, need, timed_key, until
from ..rig.cluster import Node

CORES, SECONDS = 1, 5
PUTS = 50


def records(cluster: Cluster) -> int:
    gavel("cluster", "backup", path := timed_key(), *cluster.reach())
    return int(re.findall(r"finished keys (\d+)", gavel("cluster", "verify", path).stdout)[0])


def put(node: Node, key: str, cron: str = "@yearly") -> None:
    body = {"cron": cron, "job": {"queue": "reports", "payload": 0}}
    status, answer = node.call("PUT", "/v1/schedules/report", body, headers={"idempotency-key": key})
    expect(status == 200, f"a put got {answer}")


def records_left_by_puts(cluster: Cluster) -> int:
    before = records(cluster)
    for _ in range(PUTS):
        put(cluster.replicas[0], timed_key())
    return records(cluster) - before


def test() -> None:
    cluster = Cluster(1, disk_mib=1024)
    (node,) = cluster.replicas
    need(records_left_by_puts(cluster) == PUTS, "the control's puts left no records")
    fill(node.data.parent, 40 * MIB)
    until("a refusal", lambda: node.submit(timed_key())[0] == 429)
    left = records_left_by_puts(cluster)
    expect(left == 0, f"{PUTS} puts left {left} records on a full disk")

    for key, cron in ("first", "@yearly"), ("second", "@monthly"), ("first", "@yearly"):
        put(node, key, cron)
    expect(node.read("/v1/schedules/report")["cron"] == "@monthly", "on a full disk, a copy undid a later put")
