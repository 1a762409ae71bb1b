"""Delayed jobs of two queues share a concurrency key, lie on the shelf, and fall due between a restore and the start of
its replicas, so the reopening must lose them in order. One of those queues has a long job running meanwhile.

They must be lost all the same, an unrelated delayed job must start, and new work must be taken. The control leaves
the long job waiting.
"""

import json
import time
from pathlib import Path

from ..rig import Cluster, expect, gavel, need, until, within
from ..rig.restores import back_up, listed, save_in_order, take

CORES, SECONDS = 1, 60
FLAGS, EACH, DUE_IN_S = ("--backlog-mib", 8), 2000, 10


class StartedLate(Cluster):
    """It is restored without `--now`."""

    def __init__(self, start_at: float) -> None:
        self.start_at = start_at
        super().__init__(3, *FLAGS, backup=["backup", "--rerun-jobs"])

    def _restore(self, arguments: list[str]) -> None:
        first = self.replicas[0]
        place = ["--data", first.data, "--witness", first.witness, "--name", first.name, "--peers", self.peers]
        self.id = json.loads(gavel("cluster", "restore", *arguments, *place, "--json").stdout)["cluster"]
        need(time.time() < self.start_at - 2, "the jobs fell due before the restore")
        time.sleep(self.start_at - time.time())


def at(seconds: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def trouble_after_reopening(is_running: bool) -> str | None:
    with Cluster(3, *FLAGS) as lost:
        node, due = lost.replicas[0], int(time.time()) + DUE_IN_S
        node.save("reminder", queue="unrelated", run_at=at(due + 8))
        node.save("long", "x" * 600_000, queue="first")
        for queue in "first", "second":
            job = {"queue": queue, "payload": "x" * 8000, "concurrency_key": "k", "at_most_once": True}
            save_in_order(node, queue, [job | {"run_at": at(due)}] * EACH)
        Path("backup").unlink(missing_ok=True)
        back_up(lost)

    with StartedLate(due + 2) as cluster:
        node = cluster.replicas[0]
        need(not is_running or take(node, "first"), "the long job did not start")
        until("the reopening", lambda: gavel("cluster", "reopen", *cluster.reach(), check=False).returncode == 0)

        def count_lost() -> int:
            return len(listed(node, "lost", "first") + listed(node, "lost", "second"))

        within(20, lambda: count_lost() == 2 * EACH)
        count, reminder, new = count_lost(), take(node, "unrelated", 8000), node.submit("new", queue="unrelated")
        if count == 2 * EACH and reminder and new[0] == 200:
            return None
        return f"{count} of {2 * EACH} are lost, the reminder is {node.job('reminder')}, and a new job got {new}"


def test() -> None:
    trouble = trouble_after_reopening(is_running=False)
    need(not trouble, f"in the control, {trouble}")
    trouble = trouble_after_reopening(is_running=True)
    expect(not trouble, f"the reopening has stalled: {trouble}")
