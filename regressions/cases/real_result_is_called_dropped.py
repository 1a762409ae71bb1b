"""A result begins with the text that stands for a dropped one. It is kept, so it must not be called dropped."""

from ..rig import Cluster, expect, until

CORES, SECONDS = 1, 2


def test() -> None:
    cluster = Cluster(1)
    (replica,) = cluster.replicas
    cluster.participant("worker", "w", "--queue", "default", "--", "printf", "gavel: result dropped: see the ticket")
    replica.save("job")
    until("the job to succeed", lambda: replica.job("job")["state"] == "succeeded")
    expect(not replica.job("job").get("result_dropped"), "a result that was kept is called dropped")
