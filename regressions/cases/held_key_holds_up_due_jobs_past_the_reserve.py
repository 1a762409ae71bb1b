"""Another file has taken most of a disk's reserve. Jobs wait for a key that is held, and shelved jobs fall due.

Their own keys are free, and other jobs have room to run, so they must too. The control gives the room back.
"""

import time

from ..rig import MIB, Cluster, expect, fill, need, now, timed_key, until
from ..rig.queues import noise
from ..rig.restores import take

CORES, SECONDS = 1, 25
BEHIND, DUE, DELAY_S = 300, 100, 12


def test() -> None:
    (node,) = Cluster(1, "--backlog-mib", 8, "--log-mib", 4, "--snapshot-every-mib", 1, disk_mib=500).replicas

    def jobs_run(most: int, queue: str = "default") -> int:
        count = 0
        while count < most and (attempt := take(node, queue, wait_ms=6000)):
            status, answer = node.call("POST", f"/v1/jobs/{attempt['key']}/complete", {"token": attempt["token"]})
            need(status == 200, f"a completion got {answer}")
            count += 1
        return count

    node.save("holder", concurrency_key="held")
    snooze = {"token": until("the holder", lambda: take(node))["token"], "delay_ms": 3_600_000}
    need(node.call("POST", "/v1/jobs/holder/snooze", snooze)[0] == 200, "the snooze was refused")
    for number in range(BEHIND):
        node.save(f"behind-{number}", noise(20_000), concurrency_key="held")
    first_due = now() + DELAY_S
    for number in range(DUE):
        node.save(f"due-{number}", noise(60_000), delay_ms=DELAY_S * 1000, concurrency_key=f"free-{number}")
    last_due = now() + DELAY_S
    node.save("plain", queue="other")
    filler = fill(node.data.parent, 28 * MIB)
    until("a refusal", lambda: "disks" in node.submit(timed_key(), queue="unserved")[1].get("detail", ""))
    need(now() < first_due - 2, "the set-up outlasted the delay")
    time.sleep(last_due - now())

    need(jobs_run(1, "other") == 1, "there was no room for any job to run")
    count = jobs_run(DUE)
    filler.unlink()
    need(count + jobs_run(DUE - count) == DUE, "the jobs did not run although the disk had room")
    expect(count == DUE, f"due jobs wait for a key that is not theirs: {count} of {DUE} ran")
