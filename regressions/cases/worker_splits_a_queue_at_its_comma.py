"""A queue's name may have a comma. A worker that is given it must serve that queue, and take no other's jobs."""

from ..rig import Cluster, expect, until

CORES, SECONDS = 1, 3


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas
    node.save("another", queue="mail")
    node.save("own", queue="mail,eu")
    cluster.participant("worker", "worker", "--queue", "mail,eu", "--echo")
    done = until("a job", lambda: [key for key in ("another", "own") if node.job(key)["state"] == "succeeded"])
    expect(done == ["own"], "a worker for the queue `mail,eu` has run a job of the queue `mail`")
