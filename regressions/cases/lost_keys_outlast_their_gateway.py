"""Thousands of jobs are saved through a gateway after the backup, and it stops soon after the restore. Each replica
then loses its disk in turn, so that only the log can know their keys. The control is a key that was never used."""

from ..rig import Cluster, expect, gavel, need, stated_time
from ..rig.restores import back_up, save_in_order

CORES, SECONDS = 2, 25
JOBS = 20_000


def test():
    cluster = Cluster(3, gateways=1)
    first, (gateway,) = cluster.replicas[0], cluster.gateways
    gateway.save("earlier")
    back_up(cluster)
    save_in_order(gateway, "batch", [{"key": f"job-{n}", "queue": "default", "payload": 1} for n in range(JOBS)])

    for replica in cluster.replicas:
        replica.wipe()
    place = ["--data", first.data, "--witness", first.witness, "--name", first.name, "--peers", cluster.peers]
    gavel("cluster", "restore", "backup", *place, *stated_time())
    for replica in cluster.replicas:
        replica.start()
    cluster.await_ready([*cluster.replicas, gateway])
    cluster.reopen()

    gateway.kill()
    for replica in cluster.replicas:
        replica.wipe()
        replica.start()
        cluster.await_ready(cluster.replicas)
    answers = {first.call("GET", f"/v1/jobs/job-{n}")[0] for n in range(0, JOBS, 97)}
    expect(answers == {410}, f"the lost keys got {answers}")
    need(first.submit("unused")[0] == 200, "a new key was refused")
