"""A job with a timeout of 0.5 s waits as a worker joins, and each sync takes 1.5 s. It ends at once, and must succeed.

The control's job comes once the worker has settled in.
"""

from ..rig import Cluster, expect, need, until

CORES, SECONDS = 1, 40


def test() -> None:
    cluster = Cluster(1, slow_disks=True)
    (node,) = cluster.replicas

    def end_of(key: str) -> str:
        until("the job to end", lambda: node.job(key)["state"] not in ("waiting", "running"), seconds=60)
        return node.job(key)["state"]

    node.save("first", timeout_ms=500, at_most_once=True)
    node.slow_down("sync", 1500)
    cluster.participant("worker", "w", "--queue", "default", "--", "true")
    first = end_of("first")
    node.save("settling")
    need(end_of("settling") == "succeeded", "the worker does not work")
    node.save("control", timeout_ms=500, at_most_once=True)
    need(end_of("control") == "succeeded", "the control's job did not succeed")
    expect(first == "succeeded", f"a new worker's first job is {first}")
