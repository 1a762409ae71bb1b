"""The replicas' disks are ramfs, which has no direct I/O, no holes, and does not tell its room. Nothing may be lost."""

import errno
import os

from ..rig import Cluster, expect, need, shell
from ..rig.queues import finish_jobs

CORES, SECONDS = 1, 8


def refuses_direct_writes(folder):
    try:
        os.close(os.open(folder / "probe", os.O_CREAT | os.O_WRONLY | os.O_DIRECT))
    except OSError as error:
        return error.errno == errno.EINVAL
    return False


def test():
    cluster = Cluster(3, "--log-mib", 4, "--snapshot-every-mib", 1)
    for node in cluster.replicas:
        node.wipe()
        node.data.mkdir()
        shell(f"mount -t ramfs disk {node.data}")
        need(refuses_direct_writes(node.data), "ramfs takes direct writes")
        (node.data / "probe").unlink(missing_ok=True)
        node.start()
        cluster.await_ready(cluster.replicas)

    leader, keys = cluster.leader(), [f"job-{n}" for n in range(300)]
    cluster.without(leader)[0].kill()
    finish_jobs(leader, keys, 60_000)
    for node in cluster.replicas:
        node.kill()
        node.start()
    states = {node.job(key).get("state") for node in cluster.replicas for key in keys}
    expect(states == {"succeeded"}, f"the jobs are {states}")
