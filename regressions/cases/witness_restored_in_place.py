"""A backup of a replica's data and lasting witness is written over both, by `cp -a`. The old disk must not vote.

It missed a job that only it and the leader stored, and its one living peer has heard nothing since the backup.
"""

import shutil

from ..rig import Cluster, expect, shell, until, within
from .lasting_witness_outlives_a_reboot import reboot
from .reboots_beside_a_dead_replica_under_load import give_lasting_witness

CORES, SECONDS = 2, 6


def test() -> None:
    cluster = Cluster(3)
    leader, restored, absent = cluster.replicas
    for node in cluster.replicas:
        give_lasting_witness(cluster, node)
    absent.kill()
    restored.kill()
    shell(f"cp -a {restored.data} old-disk && cp -a {restored.witness} old-witness")
    restored.start()
    leader.save("after-the-backup")
    leader.kill()
    restored.kill()

    shutil.rmtree(restored.data)
    shell(f"cp -a old-disk {restored.data} && cp -a old-witness {restored.witness}")
    reboot(restored)
    absent.start()
    until("both to answer", lambda: restored.status().get("role") and absent.status().get("role"))
    expect(not within(3, absent.is_ready), "an old disk made a majority, which lacks a saved job")
    leader.start()
    expect(absent.job("after-the-backup").get("state") == "waiting", "a saved job was lost")
