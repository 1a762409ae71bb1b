"""Delayed jobs with one concurrency key are on the shelf when the disks reach their reserve. The first fails once.

Open work must go on, so that job must start again after its backoff, and the rest after it. The control has room.
"""

import time

from ..rig import Cluster, expect, fill, need, timed_key, until, within
from ..rig.restores import take

CORES, SECONDS = 1, 50
JOBS, DELAY_MS, FREE_MIB = 400, 10_000, 120


def is_retried(are_disks_full):
    cluster = Cluster(3, "--backlog-mib", "16", disk_mib=400)
    leader = cluster.leader()
    job = {"queue": "q", "payload": "x" * 20_000, "delay_ms": DELAY_MS, "concurrency_key": "account-7"}
    for first in range(0, JOBS, 20):
        batch = [job | {"key": f"j{n}"} for n in range(first, first + 20)]
        until("a batch", lambda n=first, jobs=batch: leader.transact(f"b{n}", {}, jobs=jobs)[0] == 200)
    for disk in [replica.data.parent for replica in cluster.replicas] * are_disks_full:
        fill(disk, FREE_MIB << 20)
    if are_disks_full:
        until("a refusal", lambda: "disks" in leader.submit(timed_key())[1].get("detail", ""), 5)
    need(leader.job("j0")["wait_reason"] == "time", "the set-up outlasted the delay")
    time.sleep(DELAY_MS / 1000)

    attempt = until("the first job", lambda: take(leader, "q", 1000))
    status, answer = leader.call("POST", "/v1/jobs/j0/fail", {"token": attempt["token"], "error": "once"})
    need(status == 200, f"the failure got {answer}")
    return within(20, lambda: take(leader, "q", 1000))


def test():
    need(is_retried(False), "the job was not retried although the disks had room")
    expect(is_retried(True), "20 s after a backoff of 1 s, no job of the queue has started")
