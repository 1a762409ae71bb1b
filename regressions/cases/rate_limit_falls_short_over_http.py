"""A hundred takes wait on a queue that has a backlog, and may start 100 jobs a second. Each sync takes 0.2 s.

It must get 40 at least. The control lifts the limit, which shows that the takes could start that many.
"""

import threading
import time

from ..rig import Cluster, expect, need, now

CORES, SECONDS = 2, 20
TAKES, RATE, ENOUGH, SPAN_S = 100, 100, 40, 6


def starts_per_second(node, queue, limit):
    need(node.call("PUT", f"/v1/queues/{queue}", {"max_per_s": limit})[0] == 200, "the limit was not set")
    for batch in range(3):
        need(node.transact(f"{queue}-{batch}", {}, jobs=[{"queue": queue, "payload": 0}] * 1000)[0] == 200, "no jobs")
    starts, end = [], now() + 1 + SPAN_S

    def take(number):
        while now() < end:
            body = {"worker": f"worker-{number}", "request": str(now()), "lease_ms": 600_000}
            if node.call("POST", f"/v1/queues/{queue}/take?wait_ms=8000", body)[0] == 200:
                starts.append(now())

    for number in range(TAKES):
        threading.Thread(target=take, args=[number], daemon=True).start()
    time.sleep(end - now())
    return sum(at > end - SPAN_S for at in starts) / SPAN_S


def test():
    cluster = Cluster(3, slow_disks=True)
    for replica in cluster.replicas:
        replica.slow_down("sync", 200)
    limited = starts_per_second(cluster.leader(), "limited", RATE)
    need(starts_per_second(cluster.leader(), "free", None) >= ENOUGH, "the control is slow too")
    expect(limited >= ENOUGH, f"a queue that may start {RATE} jobs a second started {limited:.0f}")
