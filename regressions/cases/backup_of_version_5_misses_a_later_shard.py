"""A cluster at version 5 is backed up, as the first step of its upgrade asks. A shard joins after the upgrade.

That shard is paused, with its part of a transaction, while the backup is restored. The doubt must not be aborted.
"""

import json
import re
import shutil
import subprocess
from pathlib import Path

from ..rig import Cluster, expect, gavel, need, until
from ..rig.cluster import Node, stated_time
from ..rig.restores import back_up
from .new_command_cannot_back_up_the_last_release import RELEASED
from .settle_misses_a_shard_that_joined_after_the_backup import (
    aborts,
    lose_with_a_late_shard_paused,
    start_the_other_shards,
)

CORES, SECONDS = 1, 16
FIXTURE = Path(__file__).parents[2] / "fixtures/format-5/backup.tar.xz"


class ClusterOfVersion5(Cluster):
    """Release 0.3.0 keeps what 0.2.0 backed up at that version."""

    def _format(self) -> None:
        (node,) = self.replicas
        subprocess.run(["tar", "--no-same-owner", "-xf", FIXTURE], check=True)
        place = ["--data", node.data, "--witness", node.witness, "--name", node.name, "--peers", self.peers]
        restore = [RELEASED, "cluster", "restore", "backup-1", "backup-2", "backup-3", "--trust-clock", "--json"]
        self.id = json.loads(subprocess.check_output([*restore, *place, *stated_time()]))["cluster"]
        node.start = lambda: node.options.update(program=RELEASED) or Node.start(node)


def remove_every_shard(cluster: Cluster) -> None:
    for shard in cluster.replicas[0].read("/v1/shards")["shards"]:
        removal = ["cluster", "remove-shard", shard["name"], *cluster.reach()]
        words = re.findall(r"--write-off ([\w-]+)", gavel(*removal, "--dry-run").stdout)
        gavel(*removal, *(f"--write-off={word}" for word in words))


def back_up_and_upgrade(cluster: Cluster) -> None:
    (node,) = cluster.replicas
    need(node.status()["cluster_version"] == 5, "the cluster is not at version 5")
    back_up(cluster)
    node.kill()
    del node.options["program"]
    Node.start(node)
    cluster.await_ready([node])


def test() -> None:
    need(shutil.which(RELEASED), "run fixtures/build-release, or set RELEASED_GAVEL to the binary of 0.3.0")
    lost = ClusterOfVersion5(1)
    remove_every_shard(lost)
    lost.reopen()
    late = lose_with_a_late_shard_paused(lost, back_up_and_upgrade)
    with Cluster(1, backup=["backup", "--trust-clock"]) as cluster:
        start_the_other_shards(cluster, lost)
        expect(not aborts(cluster), "a doubt was aborted while a shard could still commit it")
        late.kill()
        late.wait()
        cluster.participant("shard", "late", "--data", lost.folder / "late")
        until("the abort, once that shard has returned", lambda: aborts(cluster))
