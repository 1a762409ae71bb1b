"""A group of one is upgraded from 0.2.0 with one bit flipped in a page of keys. Only that page's keys may be refused.

In the control, the bit is flipped once the new release has saved a snapshot.
"""

import shutil

from ..rig import expect, flip_bit, need, timed_key, until, within
from ..rig.cluster import Node
from ..rig.queues import finish_jobs, noise
from .new_command_cannot_back_up_the_last_release import RELEASED, ReleasedCluster

CORES, SECONDS = 1, 25


def save_snapshot(node: Node) -> None:
    def has_saved() -> bool:
        node.save(key := timed_key(), noise(400_000))
        node.call("POST", f"/v1/jobs/{key}/cancel")
        return node.status()["snapshot_index"] > applied

    applied = node.status()["applied_index"]
    until("a snapshot", has_saved)


def refused_keys(is_damaged_first: bool) -> int:
    cluster = ReleasedCluster(1, "--snapshot-every-mib", 1)
    (node,) = cluster.replicas
    keys = [timed_key() for _ in range(600)]
    finish_jobs(node, keys, 1200)
    save_snapshot(node)

    def start_new_release() -> None:
        node.options.pop("program", None)
        Node.start(node)
        cluster.await_ready([node])

    def refused() -> int:
        return sum(node.call("GET", f"/v1/jobs/{key}")[0] != 200 for key in keys)

    node.kill()
    if not is_damaged_first:
        start_new_release()
        save_snapshot(node)
        node.kill()
    flip_bit(min(node.data.glob("keys/*expiring*.pages")), 10 * 4096 + 100)
    start_new_release()
    within(4, lambda: refused() <= 10)
    return refused()


def test() -> None:
    need(shutil.which(RELEASED), "run fixtures/build-release, or set RELEASED_GAVEL to the binary of 0.2.0")
    need(refused_keys(is_damaged_first=False) <= 10, "the control lost more than one page's keys")
    count = refused_keys(is_damaged_first=True)
    expect(count <= 10, f"one flipped bit has {count} of 600 finished keys refused")
