"""A restored cluster refuses all new work while it waits for a replica. `gavel cluster status` must not say that it
takes writes. The control then starts that replica."""

from ..rig import Cluster, expect, gavel, need, stated_time, until
from ..rig.restores import back_up

CORES, SECONDS = 1, 5


def test():
    cluster = Cluster(3)
    first, second, missing = cluster.replicas
    back_up(cluster)
    for node in cluster.replicas:
        node.wipe()
    place = ["--data", first.data, "--witness", first.witness, "--name", first.name, "--peers", cluster.peers]
    gavel("cluster", "restore", "backup", *place, *stated_time())
    first.start()
    second.start()

    def run(*command):
        return gavel(*command, *cluster.reach(), check=False)

    def submit():
        return run("job", "submit", "--queue", "default", "--payload", "0")

    until("the disk to be trusted", lambda: run("cluster", "trust-disk", first.name).returncode == 0)
    until("a refusal for want of a replica", lambda: "waits for its other replicas" in submit().stderr)
    status = run("cluster", "status")
    need(submit().returncode == 6, "a job was not refused")

    missing.start()
    until("a job to be saved", lambda: submit().returncode == 0)
    need(run("cluster", "status").returncode == 0, "the control's status says that writes are refused")
    expect(status.returncode == 6, "the status says that writes are taken, and every submission is refused")
