"""Eight workers serve 1,000 tenants' queues. Half have rates and backlogs, and half get long jobs that fill them.

Saving a job on another queue must stay about as quick as it was before the long jobs came, which is the control.
"""

import statistics
import time

from ..rig import Cluster, expect, in_parallel, need, now, until
from ..rig.queues import set_limits, sleeping_worker
from ..rig.restores import save_in_order

CORES, SECONDS = 2, 30
WORKERS = 8
BUSY, PACED = ([f"{kind}-{n}" for n in range(500)] for kind in ("busy", "paced"))


def ms_to_save(node):
    times, end = [], now() + 5
    while (began := now()) < end:
        node.save(f"probe-{began}", queue="unserved")
        times.append((now() - began) * 1000)
        time.sleep(0.02)
    return statistics.median(times)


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
    before = ms_to_save(node)
    need(before < 25, f"the control took {before:.0f} ms")
    save_in_order(node, "long", [{"queue": queue, "payload": 600} for queue in BUSY * 3])
    time.sleep(3)
    after = ms_to_save(node)
    expect(after < 25, f"saving a job on another queue took {after:.0f} ms, and not {before:.0f}")
