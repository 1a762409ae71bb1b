"""A worker with eight slots fails a tenth of a queue's first attempts. Another polls over HTTP every 2 s.

A `max_running` that is never reached must not keep the first from the backlog. The control has no limit.
"""

import threading
import time

from ..rig import Cluster, expect, need, started, within
from ..rig.queues import set_limits
from ..rig.restores import save_in_order, take

CORES, SECONDS = 2, 20
JOBS = 500


def jobs_started(cluster, queue, **limits):
    (node,) = cluster.replicas
    if limits:
        set_limits(node, queue, **limits)

    def poll():
        while True:
            if attempt := take(node, queue, wait_ms=0):
                node.call("POST", f"/v1/jobs/{attempt['key']}/complete", {"token": attempt["token"]})
            time.sleep(2)

    threading.Thread(target=poll, daemon=True).start()
    save_in_order(
        node, queue, [{"queue": queue, "payload": n % 10, "max_attempts": 2, "backoff_ms": 1} for n in range(JOBS)]
    )
    program = f'echo "$GAVEL_JOB_KEY" >>{queue}.started; test "$(cat)" != 9'
    cluster.participant("worker", queue, "--queue", queue, "--slots", 8, "--", "sh", "-c", program)
    within(12, lambda: len(started(queue)) >= JOBS * 0.9)
    print(queue, len(started(queue)), node.read(f"/v1/queues/{queue}"))
    return len(started(queue))


def test():
    cluster = Cluster(1)
    need(jobs_started(cluster, "free") >= JOBS * 0.9, "the control is slow too")
    limited = jobs_started(cluster, "limited", max_running=1000)
    expect(limited >= JOBS * 0.9, f"an idle worker was given {limited} of {JOBS} ready jobs in 12 s")
