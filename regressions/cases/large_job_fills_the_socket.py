"""Five replicas can send each other 2 Mbit/s. A job of 1 MB must cost no election, even once it has arrived.

Heartbeats that wait in the leader's sockets behind the job's last part arrive late for seconds more.
"""

from ..rig import Cluster, expect, limit, timed_key, until

CORES, SECONDS = 2, 20


def test() -> None:
    cluster = Cluster(5)
    limit("2mbit", *(f"ip saddr {node.ip} ip daddr != 127.0.0.1" for node in cluster.replicas))
    leader = cluster.leader()
    leader.save("small")
    epoch = leader.status()["epoch"]
    leader.submit(timed_key(), "x" * 1_000_000)
    for replica in cluster.replicas:
        until("the job to arrive", lambda it=replica: it.submit(f"after-{it.name}")[0] == 200, 120)
    for follower in cluster.without(leader):
        until("prompt heartbeats", lambda it=follower: it.metric("gavel_peer_delay_seconds", leader.name) < 0.1)
    expect(cluster.leader().status()["epoch"] == epoch, "a job of 1 MB cost an election")
