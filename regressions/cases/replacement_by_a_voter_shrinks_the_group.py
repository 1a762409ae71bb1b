"""`gavel cluster replace` names a replica that votes already as the newcomer. It must refuse, and remove nobody."""

from ..rig import Cluster, expect, gavel

CORES, SECONDS = 1, 3
REFUSED = 2


def test():
    cluster = Cluster(3)
    voter = cluster.peers.split(",")[0]
    done = gavel("cluster", "replace", cluster.replicas[-1].name, voter, *cluster.reach(), check=False)
    expect(done.returncode == REFUSED, f"it exits with {done.returncode}: {done.stdout}")
    memberships = [member["membership"] for member in cluster.leader().status()["members"]]
    expect(memberships == ["voting"] * 3, f"the replicas are {memberships}")
