"""A job is saved through a gateway after the backup, and runs. The cluster is restored and reopened, and its replicas
are then restarted in turn while a caller resends the job. The gateway runs throughout, so the key must stay refused.

The control resends it to every replica before any restart."""

from ..rig import Cluster, expect, gavel, in_parallel, need, now, stated_time, until
from ..rig.restores import back_up, run_all

CORES, SECONDS = 2, 22
RESTARTS = 30


def resend(node):
    return node.submit("ship", at_most_once=True)[0]


def first_answer(node):
    deadline = now() + 30
    while (status := resend(node)) not in (200, 410):
        need(now() < deadline, f"{node.name} did not serve again")
    return status


def test():
    cluster = Cluster(3, gateways=1)
    first, (gateway,) = cluster.replicas[0], cluster.gateways
    gateway.save("earlier", queue="other")
    back_up(cluster)
    gateway.save("ship", at_most_once=True)
    need(run_all(gateway) == ["ship"], "the job did not run in the lost cluster")

    for replica in cluster.replicas:
        replica.wipe()
    place = ["--data", first.data, "--witness", first.witness, "--name", first.name, "--peers", cluster.peers]
    gavel("cluster", "restore", "backup", *place, *stated_time())
    for replica in cluster.replicas:
        replica.start()
    cluster.await_ready(cluster.replicas)
    cluster.reopen()
    need(all(resend(node) == 410 for node in cluster.replicas), "the key was not refused before any restart")

    for replica in cluster.replicas * (RESTARTS // 3):
        replica.process.terminate()
        replica.process.wait()
        until("the gateway to serve", gateway.is_ready)
        replica.start()
        if 200 in in_parallel(first_answer, [replica] * 4):
            break
    expect(not run_all(gateway), "an at-most-once job ran again, although the gateway that took it never stopped")
