"""Eight workers serve 1,000 tenants' queues. Half have rates and backlogs, and half get long jobs that fill them.

Applying an entry must stay about as cheap as it was before the long jobs came, which is the control.
"""

import time
from pathlib import Path

from ..rig import Cluster, expect, in_parallel, until
from ..rig.cluster import Node
from ..rig.queues import set_limits, sleeping_worker
from ..rig.restores import save_in_order

CORES, SECONDS = 2, 30
WORKERS = 8
BUSY, PACED = ([f"{kind}-{n}" for n in range(500)] for kind in ("busy", "paced"))


def work_per_entry(node: Node, name: str) -> float:
    """The applying thread's processor time for each entry, in ms, which leaves out any wait for a processor."""
    threads = Path(f"/proc/{node.process.pid}/task").iterdir()
    (thread,) = (it for it in threads if (it / "comm").read_text() == "apply\n")

    def totals() -> tuple[int, int]:
        return node.read("/v1/status")["commit_index"], int((thread / "schedstat").read_text().split()[0])

    entries_before, ns_before = totals()
    for number in range(100):
        node.save(f"{name}-{number}", queue="unserved")
        time.sleep(0.02)
    entries, ns = totals()
    return (ns - ns_before) / 1e6 / (entries - entries_before)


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
    before = work_per_entry(node, "before")
    save_in_order(node, "long", [{"queue": queue, "payload": 600} for queue in BUSY * 3])
    time.sleep(3)
    after = work_per_entry(node, "after")
    print(f"an entry took {before:.2f} ms, and then {after:.2f}")
    expect(after < 30 * before, f"applying an entry took {after:.2f} ms, and not {before:.2f}")
