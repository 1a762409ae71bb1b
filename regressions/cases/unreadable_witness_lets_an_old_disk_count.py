"""A replica with `--trust-disk` starts on an old disk, and one read of its witness fails. It must not count."""

import shutil

from ..rig import Cluster, expect, until, within
from ..rig.weak_sector import run_once_with_weak_sector

CORES, SECONDS = 1, 10


def test() -> None:
    cluster = Cluster(3, "--trust-disk")
    old, behind, other = cluster.replicas
    other.save("first")
    old.job("first")
    old.kill()
    shutil.copytree(old.data, "old-disk")
    old.start()
    cluster.await_ready([old])
    behind.kill()
    other.save("acknowledged")
    old.kill()
    other.kill()

    # The folders stay, as they do when a volume is set back.
    for path in [path for path in old.data.rglob("*") if path.is_file()]:
        path.unlink()
    shutil.copytree("old-disk", old.data, dirs_exist_ok=True)
    run_once_with_weak_sector(old, 1, f"../{old.witness.name}", block=0, is_logged=False)
    old.start()
    behind.start()
    is_denied = within(5, lambda: behind.call("GET", "/v1/jobs/acknowledged")[0] == 404)
    expect(not is_denied, "an acknowledged job was lost")
    other.start()
    until("the job to be read", lambda: behind.call("GET", "/v1/jobs/acknowledged")[0] == 200)
    expect("Input/output error" in old.log(), "the read error was not reported")
