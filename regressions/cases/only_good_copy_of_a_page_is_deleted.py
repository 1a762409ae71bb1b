"""A page is damaged on every replica, and its only good copy is among the files that one has set aside.

After a restart, with little room, those files must stay. The control puts the copy back, and they are then deleted.
"""

import shutil

from ..rig import Cluster, expect, flip_bit, until
from ..rig.queues import finish_jobs

CORES, SECONDS = 1, 12


def test():
    cluster = Cluster(3, "--log-mib", 8, "--snapshot-every-mib", 4, disk_mib=290)
    finish_jobs(cluster.leader(), [f"job-{n}" for n in range(800)], 60_000)
    for node in cluster.replicas:
        node.job("job-799")
    for node in cluster.replicas:
        node.kill()
    keeper = cluster.replicas[0]
    aside = shutil.copytree(keeper.data / "keys", keeper.data / "damaged/1/keys")
    for node in cluster.replicas:
        # The scrub takes seconds to get this far.
        flip_bit(min(node.data.glob("keys/*-kept-*.pages")), 24 << 20)
        node.start()
    cluster.await_ready(cluster.replicas)
    until("the damage to be found", lambda: keeper.metric("gavel_key_pages_damaged"))
    expect(aside.exists(), "the only good copy of a page was deleted")

    pages = min(keeper.data.glob("keys/*-kept-*.pages"))
    with pages.open("r+b") as file:
        file.write((aside / pages.name).read_bytes())
    until("the files that were set aside to be deleted", lambda: not aside.exists())
