"""Writes to a backup's destination hang. The command must still end at its `--timeout`.

In the control, only syncs hang.
"""

from ..rig import Cluster, expect, need, spawn, within
from ..rig.disks import set_delay, slow_disk_variables

CORES, SECONDS = 1, 12
HUNG_MS, OUTCOME_UNKNOWN = 60_000, 7


def exit_code(cluster, kind):
    set_delay(kind, kind, HUNG_MS)
    variables = slow_disk_variables(kind) | {"WRITE_DELAY": f"{kind}.write"}
    backup = spawn(kind, "cluster", "backup", f"{kind}.backup", "--timeout", "2s", *cluster.reach(), **variables)
    within(10, lambda: backup.poll() is not None)
    code = backup.poll()
    backup.kill()
    return code


def test():
    with Cluster(1) as cluster:
        cluster.replicas[0].save("job")
        need(exit_code(cluster, "sync") == OUTCOME_UNKNOWN, "the control did not end at its timeout")
        expect(exit_code(cluster, "write") == OUTCOME_UNKNOWN, "a backup to a hung disk outlasted its timeout")
