"""With lasting witnesses and one replica of three dead, the others reboot in turn under load, and lose no job.

The status names the replicas that have no such witness. One that is restored with its data vouches for nothing.
"""

import shutil

from ..rig import Cluster, Writers, expect, gavel, in_parallel, now, shell, until, within
from ..rig.cluster import Node
from .lasting_witness_outlives_a_reboot import reboot

CORES, SECONDS = 2, 8


def give_lasting_witness(cluster: Cluster, node: Node) -> None:
    node.kill()
    device = node.witness.with_suffix(".device")
    shell(f"mkdir {device} && mount -t tmpfs -o size=1m witness {device}")
    node.arguments[node.arguments.index(node.witness)] = device / "witness"
    node.witness = device / "witness"
    node.arguments.append("--lasting-witness")
    node.start()
    cluster.await_ready([node])


def check_status(cluster: Cluster) -> None:
    def has_heard(node: Node) -> bool:
        return [it["has_lasting_witness"] for it in node.read("/v1/cluster")["replicas"]] == [True, True, False]

    # The command may show any replica's view.
    until("every replica's word", lambda: all(map(has_heard, cluster.replicas)))
    printed = gavel("cluster", "status", *cluster.reach()).stdout
    expect("no lasting witness at r3," in printed, "the status does not name the replica with no lasting witness")
    gauges = [it.metric("gavel_lasting_witness") for it in cluster.replicas]
    expect(gauges == [1, 1, 0], "the metrics do not show who has a lasting witness")


def test() -> None:
    cluster = Cluster(3)
    *living, dead = cluster.replicas
    for node in living:
        give_lasting_witness(cluster, node)
    check_status(cluster)

    dead.kill()
    with Writers(4 * living, pause_s=0.005) as writers:
        for node in 2 * living:
            since = now()
            until("the load", lambda since=since: writers.have_saved(since))
            reboot(node)
            since = now()
            has_resumed = within(5, lambda since=since: writers.have_saved(since))
            expect(has_resumed, "a majority saved nothing for 5 s after a reboot")
    cluster.await_ready(living)
    jobs = in_parallel(living[0].job, list(writers.keys))
    expect(all(job.get("state") == "waiting" for job in jobs), "a saved job was lost")

    other, restored = living
    restored.kill()
    shutil.copytree(restored.data, "old-disk")
    shutil.copy(restored.witness, "old-witness")
    restored.start()
    other.save("after-the-backup")
    restored.kill()
    other.kill()
    shutil.move("old-witness", restored.witness)
    reboot(restored, "old-disk")
    role = until("the replica to answer", lambda: restored.status().get("role"))
    expect(role == "recovering", "a witness that was restored with its data vouched for it")
