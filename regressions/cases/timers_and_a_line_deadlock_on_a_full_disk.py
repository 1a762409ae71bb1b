"""Delayed jobs fall due on a disk in its reserve, and workers come a little later. No key is held.

A key's first job waits behind shelved timers, which wait for that key's later jobs. All must run. The control gives
the room back.
"""

import time

from ..rig import MIB, Cluster, expect, fill, need, now, timed_key, until
from ..rig.queues import noise
from ..rig.restores import save_in_order, take

CORES, SECONDS = 1, 30
LARGE, SMALL, DELAY_S = 100, 100, 12
ALL = LARGE + SMALL + 2


def test() -> None:
    (node,) = Cluster(1, "--backlog-mib", 8, disk_mib=500).replicas

    def jobs_run(most: int) -> int:
        count = 0
        while count < most and (attempt := take(node, wait_ms=6000)):
            status, answer = node.call("POST", f"/v1/jobs/{attempt['key']}/complete", {"token": attempt["token"]})
            need(status == 200, f"a completion got {answer}")
            count += 1
        return count

    node.save("ready")
    first_due = now() + DELAY_S
    for number in range(LARGE):
        node.save(f"large-{number}", noise(60_000), delay_ms=DELAY_S * 1000, concurrency_key=f"free-{number}")
    until("the shelf", lambda: node.metric("gavel_shelved_jobs"))
    time.sleep(1)  # So that the sweep is over, and the next jobs stay in memory.
    node.save("first", delay_ms=DELAY_S * 1000, concurrency_key="line")
    run_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + DELAY_S + 2))
    last_due = now() + DELAY_S + 2
    job = {"queue": "default", "payload": 0, "run_at": run_at, "concurrency_key": "line"}
    save_in_order(node, "later", [job | {"key": f"later-{number}"} for number in range(SMALL)])
    filler = fill(node.data.parent, 100 * MIB)
    until("a refusal", lambda: "disks" in node.submit(timed_key(), queue="unserved")[1].get("detail", ""))
    need(now() < first_due - 2, "the set-up outlasted the delay")
    time.sleep(last_due + 0.5 - now())

    count = jobs_run(ALL)
    filler.unlink()
    need(count + jobs_run(ALL - count) == ALL, "the jobs did not run although the disk had room")
    expect(count == ALL, f"a queue stopped with its jobs due and no key held: {count} of {ALL} ran")
