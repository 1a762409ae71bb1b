"""Eight workers serve 1,000 tenants' queues. Half have rates and backlogs, and half get long jobs that fill them.

A commit must take under 25 ms, and stay about as cheap as it was before the long jobs came, which is the control.
"""

import os
import time
from pathlib import Path
from typing import NamedTuple

from ..rig import Cluster, expect, in_parallel, need, now, until
from ..rig.cluster import Node
from ..rig.queues import set_limits, sleeping_worker
from ..rig.restores import save_in_order

CORES, SECONDS = 2, 30
WORKERS = 8
MOST_MS = 25
BUSY, PACED = ([f"{kind}-{n}" for n in range(500)] for kind in ("busy", "paced"))


class Cost(NamedTuple):
    """In ms. The processor time for each entry leaves out any wait for a processor, and so does the quickest save."""

    applying: float
    all_threads: float
    quickest_save: float


def measure(node: Node, name: str) -> Cost:
    process = Path(f"/proc/{node.process.pid}")
    (applier,) = (it for it in (process / "task").iterdir() if (it / "comm").read_text() == "apply\n")

    def totals() -> tuple[int, float, float]:
        user, system = map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13])
        applying = int((applier / "schedstat").read_text().split()[0]) / 1e6
        return node.read("/v1/status")["commit_index"], applying, (user + system) * 1000 / os.sysconf("SC_CLK_TCK")

    before, saves = totals(), []
    for number in range(100):
        began = now()
        node.save(f"{name}-{number}", queue="unserved")
        saves.append((now() - began) * 1000)
        time.sleep(0.02)
    entries, applying, all_threads = (later - earlier for earlier, later in zip(before, totals(), strict=True))
    cost = Cost(applying / entries, all_threads / entries, min(saves))
    print(f"{name} the long jobs: {cost}")
    return cost


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas
    for n in range(WORKERS):
        sleeping_worker(cluster, f"w{n}", [*BUSY, *PACED, f"host-{n}"], 720 // WORKERS)
    until("the workers", lambda: node.status().get("workers") == WORKERS)
    in_parallel(lambda queue: set_limits(node, queue, max_per_s=1 / 60), PACED)
    set_limits(node, PACED[0], max_per_s=50)
    save_in_order(node, "short", [{"queue": queue, "payload": 0} for queue in PACED * 3 + PACED[:1] * 2000])
    time.sleep(3)
    before = measure(node, "before")
    need(max(before) < MOST_MS, f"the control took {before}")
    save_in_order(node, "long", [{"queue": queue, "payload": 600} for queue in BUSY * 3])
    time.sleep(3)
    after = measure(node, "after")
    expect(max(after) < MOST_MS, f"a commit took over {MOST_MS} ms: {after}")
    expect(after.applying < 30 * before.applying, f"an entry cost {after}, and not {before}")
