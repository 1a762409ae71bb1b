"""No link between replicas carries a full packet, and one caller sends a job of 2 kB.

No other leader would do better, so that one job must not bring election after election.
"""

import time

from ..rig import PEER_PORT, Cluster, Writers, drop, expect, now, shell, within

CORES, SECONDS = 2, 15


def test():
    shell("ip link set lo mtu 1500 gso_max_size 1500")
    with Cluster(5) as cluster:
        leader = cluster.leader()
        leader.save("before")
        epoch = int(leader.status()["epoch"])
        drop(*(f"tcp {end} {PEER_PORT} meta length > 1400" for end in ("sport", "dport")))
        with Writers(cluster.without(leader)[:1], "x" * 2000), Writers([leader]) as small:
            time.sleep(10)
            since = now()
            is_served = within(5, lambda: small.have_saved(since))
        elections = max(int(node.status().get("epoch", 0)) for node in cluster.replicas) - epoch
        print(f"{elections} elections, and {len(small.saved)} small jobs saved")
        expect(elections <= 2, "one caller's large jobs brought election after election")
        expect(is_served, "no small job was saved for 5 s")
