"""A replica goes back to a copy of both its disk and its witness, and the only survivor has not heard from it since.
That is beyond the fault model: a job that it had acknowledged is lost.

The control goes back to the disk alone, and the two replicas that are up then refuse to serve.
"""

import shutil

from ..rig import Cluster, expect, need, within

CORES, SECONDS = 2, 10


def is_lost(with_witness):
    with Cluster(3) as cluster:
        keeper, absent, victim = cluster.replicas
        absent.kill()
        keeper.save("before-the-copy")
        victim.kill()
        old_disk, old_witness = shutil.copytree(victim.data, f"{victim.data}.old"), victim.witness.read_bytes()
        victim.start()
        keeper.save("acknowledged")

        keeper.kill()
        victim.wipe()
        shutil.move(old_disk, victim.data)
        if with_witness:
            victim.witness.write_bytes(old_witness)
        victim.start()
        absent.start()
        return within(60 if with_witness else 3, lambda: absent.call("GET", "/v1/jobs/acknowledged")[0] == 404)


def test():
    need(not is_lost(with_witness=False), "the control lost the job")
    expect(not is_lost(with_witness=True), "an acknowledged job is not_found")
