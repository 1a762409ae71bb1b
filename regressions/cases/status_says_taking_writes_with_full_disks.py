"""While full disks refuse all new work, `gavel cluster status` must say so, and exit with 6."""

from ..rig import MIB, Cluster, expect, fill, gavel, timed_key, until

CORES, SECONDS = 1, 3


def test():
    cluster = Cluster(1, disk_mib=1024)
    (node,) = cluster.replicas
    node.save("first")
    fill(node.data.parent, 1024 * MIB // 25)
    until("a refusal", lambda: node.submit(timed_key())[0] == 429)
    code = gavel("cluster", "status", *cluster.reach(), check=False).returncode
    expect(code == 6, f"full disks refuse all new work, and the status exits with {code}")
