"""A disk acknowledges after one sync, however slow it is.

After a power cut it is trusted if its last write is whole. If that is not, `trust-disk` must say what may be lost.
"""

import struct

from ..rig import Cluster, expect, gavel, need, until

CORES, SECONDS = 1, 12


def damage_last_write(node):
    segment = max((node.data / "log").glob("*.log"))
    contents = bytearray(segment.read_bytes())
    synced, intent = struct.unpack_from("<II", contents, 12)
    need(intent > 0, "the last write has no intent")
    contents[synced + intent - 1] ^= 1
    segment.write_bytes(contents)


def test():
    with Cluster(3, slow_disks=True) as cluster:
        leader = cluster.leader()
        slow, away = cluster.without(leader)
        away.kill()
        slow.slow_down("sync", 300)
        for nth in range(5):
            leader.save(f"job-{nth}")
        for node in leader, slow:
            node.kill()
            node.witness.unlink()
        damage_last_write(leader)
        slow.slow_down("sync", 0)
        for node in leader, slow:
            node.start()
            until(f"{node.name} to be up", lambda node=node: node.status().get("role"))

        def trust(node, *flags):
            return gavel("cluster", "trust-disk", node.name, *flags, *cluster.reach([node]), check=False)

        expect(trust(slow).returncode == 0, "the slow disk was not trusted, although it is whole")
        refusal = trust(leader)
        expect("--accept-data-loss" in refusal.stderr, "the damaged disk was trusted with no word of the risk")
        need(trust(leader, "--accept-data-loss").returncode == 0, "it could not be trusted all the same")
        leader.save("afterwards")
