"""Jobs are running when another file leaves just room for a snapshot. They fail for good while it is saved.

Their dead letters would fit, had the snapshot waited. The replica must not stop.
"""

import time

from ..rig import MIB, Cluster, expect, fill, in_parallel, need, until, within
from ..rig.queues import noise
from ..rig.restores import take

CORES, SECONDS = 2, 30
JOBS, RUNNING, SPARE_MIB = 80, 30, 12


def test() -> None:
    (node,) = Cluster(1, "--log-mib", 4, disk_mib=900, slow_disks=True).replicas
    payload, snapshot, draft = noise(1_000_000), node.data / "snapshot", node.data / "snapshot.new"
    for number in range(JOBS):
        node.save(f"j{number}", payload, max_attempts=1)
    attempts = [until("an attempt", lambda: take(node)) for _ in range(RUNNING)]
    filler = fill(node.data.parent, 200 * MIB)
    until("a snapshot of all jobs", lambda: snapshot.exists() and snapshot.stat().st_size > JOBS * len(payload))
    until("the log to be trimmed", lambda: len(list(node.data.glob("log/*.log"))) < 8)

    def is_paused_between_snapshots() -> bool:
        node.pause()
        time.sleep(0.2)
        if is_saving := draft.exists():
            node.resume()
        return not is_saving

    until("a pause", is_paused_between_snapshots)
    filler.unlink()
    fill(node.data.parent, snapshot.stat().st_size + SPARE_MIB * MIB)
    node.slow_down("sync", 300)
    node.resume()
    within(30, draft.exists)

    def fail(attempt: dict[str, str]) -> None:
        node.call("POST", f"/v1/jobs/{attempt['key']}/fail", {"token": attempt["token"], "error": "it is down"})

    in_parallel(fail, attempts, threads=RUNNING)
    until("the snapshot to end", lambda: not node.is_running() or not draft.exists(), 60)
    need(node.is_running() or "No space left" in node.log(), "the replica stopped for another reason")
    expect(node.is_running(), "dead letters took the room of a snapshot, and stopped the replica")
