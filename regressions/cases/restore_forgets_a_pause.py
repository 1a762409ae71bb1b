"""A queue is paused after the backup, to keep its jobs from running. A restore must not start them unasked."""

from ..rig import Cluster, expect, gavel
from ..rig.restores import back_up, take

CORES, SECONDS = 1, 2


def test() -> None:
    lost = Cluster(1)
    lost.replicas[0].save("wire-money", queue="payouts")
    back_up(lost)
    gavel("queue", "pause", "payouts", *lost.reach())
    lost.replicas[0].kill()
    (node,) = Cluster(1, backup=["backup", "--rerun-jobs"]).replicas
    expect(not take(node, "payouts", 5000), "a queue that was paused after the backup runs its jobs")
