"""A group of one has one bit flipped in a page of keys, and no other copy. All else must still get into a backup."""

from pathlib import Path

from ..rig import Cluster, expect, flip_bit, gavel, need
from ..rig.queues import finish_jobs
from ..rig.restores import back_up

CORES, SECONDS = 1, 8


def test():
    cluster = Cluster(1, "--snapshot-every-mib", 1)
    (node,) = cluster.replicas
    finish_jobs(node, [f"job-{n}" for n in range(100)], 60_000)
    back_up(cluster, "control")
    flip_bit(min(node.data.glob("keys/*kept*.pages")), 100_000)
    done = gavel("cluster", "backup", "backup", *cluster.reach(), check=False)
    print(done.stderr)
    need(node.is_running(), "the replica exited")
    expect(Path("backup").exists(), "one damaged page leaves no way to back up the rest")
    expect(done.returncode == 1 and "lacks 1 damaged" in done.stderr, "the backup passes for a whole one")
    whole = Path("control").read_bytes()
    gavel("cluster", "backup", "control", *cluster.reach(), check=False)
    expect(Path("control").read_bytes() == whole, "it has replaced the last good copy of the page")

    node.kill()
    for replica in Cluster(3, backup=["backup"]).replicas:
        answers = [replica.call("GET", f"/v1/jobs/job-{n}")[1] for n in range(100)]
        damaged = [n for n, answer in enumerate(answers) if "damaged" in answer.get("detail", "")]
        expect(len(damaged) == 1, f"after a restore, {replica.name} refuses the keys {damaged} as damaged")
        states = {replica.job(f"job-{n}").get("state") for n in range(100) if n not in damaged}
        expect(states == {"succeeded"}, f"its other jobs are {states}")
