"""A standby's exports share a disk with its copy, as its unit file has it. When they run out of room, the copy goes on.

An expired chain goes without waiting for the next whole backup, and the exports then carry on by themselves.
"""

import json
import os
from pathlib import Path

from ..rig import Cluster, expect, gavel, need, spawn, until, within
from ..rig.disks import mount
from ..rig.queues import noise

CORES, SECONDS = 1, 5


def test() -> None:
    cluster, disk = Cluster(1), mount(Path("disk"), 8)
    node, exports = cluster.replicas[0], disk / "exports"
    older = exports / "chain-20200101T000000.000Z"
    older.mkdir(parents=True)
    (older / "0000.backup").write_bytes(bytes(4 << 20))
    for nth in range(4):
        node.save(f"open-{nth}", noise(20_000))
    often = ["--every", "50ms", "--export", exports, "--export-every", "50ms"]
    spawn("standby", "standby", "--data", disk / "copy", *often, *cluster.reach())

    def has_run_out() -> bool:
        node.submit(f"small-{len(newest())}")
        log = Path("standby.log").read_text()
        return "cannot export" in log or "No space left" in log

    def newest() -> list[Path]:
        return sorted(max(exports.iterdir()).glob("*.backup"))

    def holds(*backup: Path | str) -> int:
        return json.loads(gavel("cluster", "verify", "--json", *backup).stdout)["open_jobs"]

    until("the exports to run out of room", has_run_out, 120)
    before = node.status()["open_jobs"]
    for nth in range(4):
        node.save(f"later-{nth}", noise(20_000))
    expect(within(30, lambda: holds("--standby", disk / "copy") >= before + 4), "the exports have stopped the copy")

    need(older.exists(), "a chain was deleted before its time")
    os.utime(older, (0, 0))
    expect(within(30, lambda: not older.exists()), "an expired chain stays")
    expect(within(30, lambda: holds(*newest()) >= before + 4), "the exports do not carry on")
