"""The leader of five receives no full packet, as behind a wrong MTU, and one gateway brings jobs of 2 kB.

Writes must resume within 5 s. So they must with a follower dark too, after hiccups have made the leader patient.
"""

import time

from ..rig import Cluster, Writers, drop, expect, heal, now, shell, unplug, within

CORES, SECONDS = 2, 15


def resumes(beside_a_dark_follower):
    with Cluster(5, gateways=1) as cluster, Writers(cluster.gateways, "x" * 2000) as writers:
        if beside_a_dark_follower:
            for follower in cluster.without(cluster.leader()):
                follower.pause()
                time.sleep(0.7)
                follower.resume()
                time.sleep(0.05)
        cluster.await_ready(cluster.replicas)
        cluster.gateways[0].save("before")
        leader = cluster.leader()
        if beside_a_dark_follower:
            unplug(cluster.without(leader)[:1])
        drop(f"ip daddr {leader.ip} meta length > 1400")
        since = now()
        return within(5, lambda: writers.have_saved(since))


def test():
    shell("ip link set lo mtu 1500 gso_max_size 1500")
    expect(resumes(beside_a_dark_follower=False), "four sound replicas saved nothing for 5 s")
    heal()
    expect(resumes(beside_a_dark_follower=True), "three sound replicas saved nothing for 5 s")
