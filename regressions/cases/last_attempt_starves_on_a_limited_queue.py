"""A job of the highest priority fails once, on a queue with a backlog and a rate limit. It must get its last attempt.

The two workers have different lists of queues. In the control they have the same.
"""

from ..rig import Cluster, expect, need, started, until
from ..rig.queues import set_limits, sleeping_worker
from ..rig.restores import save_in_order

CORES, SECONDS = 1, 14


def is_retried(other_queues):
    with Cluster(1) as cluster:
        (node,) = cluster.replicas
        set_limits(node, "default", max_per_s=5)
        for name, queue in other_queues.items():
            sleeping_worker(cluster, name, ["default", queue], 8)
        until("the workers", lambda: node.status().get("workers") == 2)
        save_in_order(node, "backlog", [{"queue": "default", "payload": 0.3}] * 200)

        def starts():
            return [key for name in other_queues for key in started(name)]

        until("the limit to bind", lambda: len(starts()) >= 8)
        node.save("urgent", "not a number", priority=100, max_attempts=2, backoff_ms=100)
        until("the first attempt", lambda: "urgent" in starts())
        before = len(starts())
        until("more starts", lambda: starts().count("urgent") == 2 or len(starts()) > before + 50)
        return starts().count("urgent") == 2


def test():
    need(is_retried({"c": "a", "d": "a"}), "the control failed")
    expect(is_retried({"a": "a", "b": "b"}), "50 jobs of lower priority started, and the last attempt did not")
