"""The leader alone can send only 5 Mbit/s, and takes a job of 1 MB. The others must save writes again within 5 s."""

from ..rig import Cluster, expect, limit, now, timed_key, within

CORES, SECONDS = 2, 7


def test():
    cluster = Cluster(5)
    leader = cluster.leader()
    other = cluster.without(leader)[0]
    limit("5mbit", f"ip saddr {leader.ip} ip daddr != 127.0.0.1")
    other.save("small")
    since = now()
    leader.submit(timed_key(), "x" * 1_000_000)
    has_resumed = within(since + 5 - now(), lambda: other.submit(timed_key())[0] == 200)
    expect(has_resumed, "writes stopped for over 5 s behind one job on the leader's link")
