"""A shard that joined after the backup is paused with its part of a transaction, so the restored cluster refuses to
abort that. The restored cluster is backed up, and then has to be restored in its turn.

The shard has still said nothing, so the abort must still be refused. The first refusal is the control.
"""

from ..rig import Cluster, expect, need
from ..rig.restores import back_up
from .settle_misses_a_shard_that_joined_after_the_backup import (
    aborts,
    lose_with_a_late_shard_paused,
    start_the_other_shards,
)

CORES, SECONDS = 1, 8


def aborts_after_restoring(backup: str, lost: Cluster, next_backup: str | None = None) -> bool:
    with Cluster(1, backup=[backup]) as cluster:
        start_the_other_shards(cluster, lost)
        if next_backup:
            back_up(cluster, next_backup)
        return aborts(cluster)


def test() -> None:
    with Cluster(1) as lost:
        lose_with_a_late_shard_paused(lost)
        need(not aborts_after_restoring("backup", lost, "backup-again"), "the first restored cluster aborted it")
        expect(not aborts_after_restoring("backup-again", lost), "a second restore forgot that a shard is missing")
