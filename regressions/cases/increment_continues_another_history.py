"""A group of one is backed up, and is then put back on an earlier copy of its disk, as by a virtual machine's snapshot.
It saves other jobs, which wait on the shelf, and the next backup is taken with `--since` as usual.

That must be refused, or else a chain that `verify` passes must be restorable. The control never goes back.
"""

import shutil

from ..rig import Cluster, expect, gavel, need, until
from ..rig.cluster import Node
from ..rig.queues import noise
from ..rig.restores import back_up

CORES, SECONDS = 1, 15


def shelve(node: Node, name: str, count: int) -> None:
    for number in range(count):
        node.save(f"{name}-{number}", noise(8000), delay_ms=86_400_000)
    until("the shelf", lambda: node.metric("gavel_shelved_jobs") > 0)


def complaint_of_restore(goes_back: bool) -> str:
    whole, increment, copy = (f"{name}-{goes_back}" for name in ("whole", "increment", "copy"))
    with Cluster(1, "--backlog-mib", 8) as cluster:
        node = cluster.replicas[0]
        node.kill()
        shutil.copytree(node.data, copy)
        node.start()
        shelve(node, "old", 500)
        back_up(cluster, whole)
        if goes_back:
            node.wipe()
            node.witness.unlink()
            shutil.copytree(copy, node.data)
            node.start()
        shelve(node, "new", 1500)
        if gavel("cluster", "backup", increment, "--since", whole, *cluster.reach(), check=False).returncode:
            need(goes_back, "the control's increment was refused")
            return ""

    gavel("cluster", "verify", whole, increment)
    try:
        with Cluster(1, backup=[whole, increment]):
            return ""
    except RuntimeError as error:
        return str(error).partition("error:")[2] or str(error)


def test() -> None:
    need(not complaint_of_restore(goes_back=False), "the control could not be restored")
    complaint = complaint_of_restore(goes_back=True)
    expect(not complaint, f"a chain that `backup` and `verify` called sound cannot be restored: {complaint}")
