"""A restore that finds a standby's copy damaged writes nothing, so the same command then works with the exports."""

from pathlib import Path

from ..rig import Cluster, expect, flip_bit, gavel, need, spawn, stated_time, until
from ..rig.queues import finish_jobs

CORES, SECONDS = 1, 3


def test() -> None:
    cluster = Cluster(1)
    finish_jobs(cluster.replicas[0], [f"job-{nth}" for nth in range(20)], 4000)
    standby = spawn("standby", "standby", "--data", "copy", "--export", "exports", *cluster.reach())
    whole = until("an export", lambda: list(Path("exports").glob("*/*.backup")))[0]
    standby.kill()
    standby.wait()
    cluster.replicas[0].kill()
    flip_bit(max(Path("copy/pages").glob("*.pages"), key=lambda path: path.stat().st_size), 100)

    place = ["--data", "new", "--witness", "new.witness", "--name", "x", "--peers", "x=127.9.0.1:7501", *stated_time()]
    refused = gavel("cluster", "restore", "--standby", "copy", *place, check=False)
    need("damaged" in refused.stderr, f"the damage was not found: {refused.stderr}")
    restored = gavel("cluster", "restore", whole, *place, check=False)
    expect(restored.returncode == 0, f"the failed restore is in the way: {restored.stderr}")
