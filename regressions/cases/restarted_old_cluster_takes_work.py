"""The old replica boots again after a restore. The restored cluster can reach it, at the address in its backup."""

from ..rig import Cluster, expect, timed_key, within
from ..rig.restores import back_up

CORES, SECONDS = 1, 4


def test() -> None:
    old = Cluster(1)
    (node,) = old.replicas
    back_up(old)
    node.kill()
    Cluster(1, backup=["backup"])
    node.start()
    is_serving = within(30, lambda: node.is_ready() or not node.is_running()) and node.is_running()
    has_stopped = not is_serving or within(2, lambda: node.submit(timed_key())[0] != 200)
    expect(has_stopped, "the old cluster has saved a job beside the restored one")
