"""The status may show a client's token less than an admin's, but must not show it a sound replica as a dead one."""

from ..rig import Cluster, expect, gavel, until

CORES, SECONDS = 1, 2


def test():
    cluster = Cluster(3, is_secure=True)

    def status(role):
        return gavel("cluster", "status", *cluster.reach(cluster.replicas[:1], role)).stdout

    until("an admin to see a sound cluster, which is the control", lambda: "3 of 3" in status("admin"))
    expect("no answer" not in status("client"), "a client's token is shown sound replicas as giving no answer")
