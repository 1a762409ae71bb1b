"""More shelved jobs fall due than a disk in its reserve has room for, all behind a key that is held.

They must not stop the replica, nor hold up a later job of their queue whose key is free.
"""

import time

from ..rig import MIB, Cluster, expect, fill, in_parallel, need, now, timed_key, until, within
from ..rig.queues import noise
from ..rig.restores import take

CORES, SECONDS = 2, 45
JOBS, DELAY_S = 900, 30


def test() -> None:
    (node,) = Cluster(1, disk_mib=1200).replicas
    node.save("holder", concurrency_key="held")
    snooze = {"token": until("the holder", lambda: take(node))["token"], "delay_ms": 3_600_000}
    need(node.call("POST", "/v1/jobs/holder/snooze", snooze)[0] == 200, "the snooze was refused")
    due, payload = now() + DELAY_S, noise(200_000)

    def save(key: str, concurrency_key: str, later_s: int = 0) -> None:
        delay_ms = max(0, int((due + later_s - now()) * 1000))
        node.save(key, payload, delay_ms=delay_ms, concurrency_key=concurrency_key)

    save("free", "free", later_s=1)
    in_parallel(lambda number: save(f"behind-{number}", "held"), range(JOBS), threads=4)
    until("the shelf", lambda: node.metric("gavel_shelved_jobs"))
    fill(node.data.parent, 100 * MIB)
    until("a refusal", lambda: "disks" in node.submit(timed_key(), queue="unserved")[1].get("detail", ""))
    need(now() < due - 2, "the set-up outlasted the delay")
    time.sleep(due - now())

    has_run = within(60, lambda: not node.is_running() or take(node, wait_ms=1000))
    expect(node.is_running(), "jobs that fell due filled the disk, and stopped the replica")
    expect(has_run, "a due job waits for a key that is not its own")
