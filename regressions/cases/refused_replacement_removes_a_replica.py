"""`gavel cluster replace` is given a mistyped address, which is another replica's, and answers `invalid`.

That must have had no effect, nor must naming a newcomer that does not run. The control is a group of three.
"""

from ..rig import PEER_PORT, Cluster, expect, gavel, need

CORES, SECONDS = 2, 8


def replicas_after_a_refusal(size):
    with Cluster(size) as cluster:
        leader = cluster.leader()
        old = cluster.without(leader)[-1]
        done = gavel("cluster", "replace", old.name, f"new={leader.ip}:{PEER_PORT}", *cluster.reach(), check=False)
        need("error: invalid" in done.stderr, f"it was not refused as invalid: {done.stderr}")
        absent = f"new={leader.ip}:{PEER_PORT + 1}"
        done = gavel("cluster", "replace", old.name, absent, "--timeout", "2s", *cluster.reach(), check=False)
        need("does not answer" in done.stderr, f"a newcomer that does not run was not refused: {done.stderr}")
        return len(cluster.leader().status()["replicas"])


def test():
    need(replicas_after_a_refusal(3) == 3, "the control lost a replica")
    expect(replicas_after_a_refusal(9) == 9, "a replacement that was refused as invalid removed a sound replica")
