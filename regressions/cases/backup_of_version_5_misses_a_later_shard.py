"""The newest backup is of cluster version 5, as that from before an upgrade may be. Shards have joined since.

One is paused, with its part of a transaction, while the backup is restored. The doubt must not be aborted.
"""

import re
import subprocess
from pathlib import Path

from ..rig import Cluster, expect, gavel, until
from .settle_misses_a_shard_that_joined_after_the_backup import (
    aborts,
    lose_with_a_late_shard_paused,
    start_the_other_shards,
)

CORES, SECONDS = 1, 16
FIXTURE = Path(__file__).parents[2] / "fixtures/format-5/backup.tar.xz"


def restore_without_its_shards() -> Cluster:
    cluster = Cluster(1, backup=["backup-1", "backup-2", "backup-3", "--trust-clock"])
    for shard in cluster.replicas[0].read("/v1/shards")["shards"]:
        removal = ["cluster", "remove-shard", shard["name"], *cluster.reach()]
        words = re.findall(r"--write-off ([\w-]+)", gavel(*removal, "--dry-run").stdout)
        gavel(*removal, *(f"--write-off={word}" for word in words))
    return cluster


def give_the_first_shards_work(cluster: Cluster) -> None:
    """At version 6, a shard that the backup lacks is counted as back only if it has ever had a delivery."""
    cluster.replicas[0].transact("first", {name: {"item": "b", "add": 1} for name in ("early", "slow")}, "applied")


def test() -> None:
    subprocess.run(["tar", "--no-same-owner", "-xf", FIXTURE], check=True)
    lost = restore_without_its_shards()
    lost.reopen()
    late = lose_with_a_late_shard_paused(lost, back_up=give_the_first_shards_work)
    with restore_without_its_shards() as cluster:
        start_the_other_shards(cluster, lost)
        expect(not aborts(cluster), "a doubt was aborted while a shard could still commit it")
        late.kill()
        late.wait()
        cluster.participant("shard", "late", "--data", lost.folder / "late")
        until("the abort, once that shard has returned", lambda: aborts(cluster))
