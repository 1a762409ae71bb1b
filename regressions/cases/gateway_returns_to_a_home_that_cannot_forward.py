"""The follower in a gateway's zone can send the leader no full-size packet. Once left, it must be avoided for 30 s."""

from ..rig import Cluster, Writers, drop, expect, shell, until, within

CORES, SECONDS = 1, 16


def test():
    shell("ip link set lo mtu 1500 gso_max_size 1500")
    cluster = Cluster(3, gateways=1)
    (leader, follower, other), (gateway,) = cluster.replicas, cluster.gateways
    for node, zone in (leader, "a"), (follower, "b"), (other, "c"), (gateway, "b"):
        node.kill()
        node.arguments += ["--zone", zone]
        node.start()
        cluster.await_ready([node])
    cluster.lead(leader)
    with Writers([gateway], "x" * 2000):
        until("the gateway to settle in its zone", lambda: cluster.home(gateway) is follower, 90)
        earlier = len(gateway.homes())
        drop(f"ip saddr {follower.ip} ip daddr {leader.ip} meta length > 1400")
        keeps_returning = within(30, lambda: gateway.homes()[earlier:].count(follower.name) >= 3)
    expect(not keeps_returning, "the gateway went back three times to a home that cannot forward")
