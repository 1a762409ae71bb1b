"""A shard that joined after the backup is paused with its part of a transaction, so the restored cluster refuses to
abort that. The restore is then repeated from the same backup, after the other shards have sent their inventories once.

The shard has still said nothing, so the abort must still be refused. The first refusal is the control.
"""

from ..rig import Cluster, expect, need
from .second_restore_forgets_a_missing_shard import aborts_after_restoring
from .settle_misses_a_shard_that_joined_after_the_backup import lose_with_a_late_shard_paused

CORES, SECONDS = 1, 8


def test() -> None:
    with Cluster(1) as lost:
        lose_with_a_late_shard_paused(lost)
        need(not aborts_after_restoring("backup", lost), "the first restored cluster aborted it")
        expect(not aborts_after_restoring("backup", lost), "a repeated restore forgot that a shard is missing")
