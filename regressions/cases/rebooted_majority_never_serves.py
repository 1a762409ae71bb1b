"""Three replicas of five run on intact disks, one of them after a reboot. Writes must resume within 5 s.

The control restarts that replica's process without a reboot.
"""

from ..rig import Cluster, expect, need, within

CORES, SECONDS = 2, 12


def test():
    cluster = Cluster(5)
    node, _, restarted, *dead = cluster.replicas
    for other in dead:
        other.kill()
    restarted.kill()
    restarted.start()
    node.save("control")

    restarted.kill()
    restarted.witness.unlink()
    restarted.start()
    has_resumed = within(5, lambda: node.submit("after-the-reboot")[0] == 200)
    need(restarted.is_running(), "the replica did not start")
    expect(has_resumed, "three replicas of five saved nothing for 5 s after a reboot")
