"""A lasting witness on the data's device counts as none, so a snapshot of that one disk does not vote."""

from ..rig import Cluster, expect, until
from .lasting_witness_outlives_a_reboot import reboot

CORES, SECONDS = 2, 2


def test() -> None:
    cluster = Cluster(3, "--lasting-witness", "--witness-shares-device")
    node, rebooted, dead = cluster.replicas
    expect(node.metric("gavel_lasting_witness") == 0, "a witness on the data's device passes for a lasting one")
    for other in node, dead:
        other.kill()
    reboot(rebooted)
    role = until("the replica to answer", lambda: rebooted.status().get("role"))
    expect(role == "recovering", "a witness on the data's device vouched for it")
