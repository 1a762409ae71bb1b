"""A queue's only worker is stopping, and takes no more jobs. The gauge behind GavelQueueHasNoWorkers must fall to 0."""

from ..rig import Cluster, expect, holding_worker, started, until, within

CORES, SECONDS = 1, 4


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas
    worker = holding_worker(cluster, "worker", "default", slots=4)
    node.save("long")
    until("the long job to start", lambda: started("worker"))
    worker.terminate()
    until("the worker to give up its slots", lambda: node.read("/v1/workers")["workers"][0]["slots"] == 0)
    node.save("waiting")
    within(3, lambda: node.metric("gavel_queue_workers", "default") == 0)
    count = node.metric("gavel_queue_workers", "default")
    expect(count == 0, f"a queue that nobody takes from has {count:.0f} worker")
