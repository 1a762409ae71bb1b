"""The old cluster still runs, at the addresses in the backup. A restore elsewhere would let one key run in both."""

from pathlib import Path

from ..rig import Cluster, expect, gavel, need, stated_time

CORES, SECONDS = 2, 10


def test():
    old = Cluster(3)
    gavel("cluster", "backup", "backup", *old.reach())
    peers = ",".join(f"n{n}=127.200.1.{n}:7501" for n in (1, 2, 3))
    restore = ["cluster", "restore", "backup", "--data", "new", "--witness", "new.witness", "--name", "n1"]
    done = gavel(*restore, "--peers", peers, *stated_time(), check=False)
    expect(done.returncode != 0 and not Path("new").exists(), "it was restored beside the running cluster")
    need("still running" in done.stderr, f"it failed for another reason: {done.stderr}")

    for node in old.replicas:
        node.kill()
    gavel(*restore, "--peers", peers, *stated_time())
