"""No snapshot like the last fits. Jobs are cancelled until one does, and the rest fail for good while it is saved.

The replica must not stop.
"""

import time

from ..rig import MIB, Cluster, expect, fill, in_parallel, need, now, until
from ..rig.queues import noise

CORES, SECONDS = 2, 35
JOBS, CANCELLED = 100, 40


def test() -> None:
    (node,) = Cluster(1, "--log-mib", 4, disk_mib=600, slow_disks=True).replicas
    payload, snapshot, draft = noise(1_000_000), node.data / "snapshot", node.data / "snapshot.new"
    for number in range(JOBS):
        node.save(f"j{number}", payload, max_attempts=1)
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
    fill(node.data.parent, 67 * MIB)
    node.slow_down("sync", 150)
    node.resume()

    def cancel(number: int) -> None:
        need(node.call("POST", f"/v1/jobs/j{number}/cancel", {})[0] == 200, "a cancellation was refused")

    in_parallel(cancel, range(CANCELLED), threads=CANCELLED)
    until("a smaller snapshot to begin", draft.exists, 60)
    deadline, ended = now() + 60, []

    def work(number: int) -> None:
        while node.is_running() and now() < deadline and (draft.exists() or not ended):
            take = {"worker": f"worker-{number}", "request": str(now()), "lease_ms": 60_000}
            status, attempt = node.call("POST", "/v1/queues/default/take?wait_ms=500", take)
            if status == 200:
                ending = {"token": attempt["token"], "error": "the carrier is down"}
                node.call("POST", f"/v1/jobs/{attempt['key']}/fail", ending)
                ended.append(attempt["key"])

    in_parallel(work, range(16), threads=16)
    need(node.is_running() or "No space left" in node.log(), "the replica stopped for another reason")
    expect(node.is_running(), "dead letters took the room of a snapshot, and stopped the replica")
    expect(ended, "no job ran")
