"""A disk has just room for a snapshot, so no job may start. While one is being saved, less than a whole one is free.

That must not pass for a disk on which none fits, where jobs start so as to make it smaller: their results would take
the room that the rest of this one needs. The control gives the room back.
"""

import time

from ..rig import MIB, Cluster, expect, fill, until
from ..rig.queues import noise
from ..rig.restores import take

CORES, SECONDS = 1, 30
LARGE, SPARE_MIB = 80, 12


def test() -> None:
    (node,) = Cluster(1, "--log-mib", 4, disk_mib=500, slow_disks=True).replicas
    payload, snapshot, draft = noise(1_000_000), node.data / "snapshot", node.data / "snapshot.new"
    node.save("small")
    for number in range(LARGE):
        node.save(f"large-{number}", payload, queue="unserved")
    filler = fill(node.data.parent, 200 * MIB)
    until("a snapshot of all jobs", lambda: snapshot.exists() and snapshot.stat().st_size > LARGE * len(payload))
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
    node.slow_down("sync", 150)
    node.resume()
    until("jobs to be held back", lambda: "no room for another job" in node.log())
    time.sleep(1)  # The leader puts that in the log.
    until("any snapshot to end", lambda: not draft.exists())
    until("the next to begin", draft.exists)
    while draft.exists():
        expect(not (take(node, wait_ms=500) and draft.exists()), "a job started in the room of a snapshot")

    filler.unlink()
    until("the job to start", lambda: take(node) or node.job("small")["attempts"])
