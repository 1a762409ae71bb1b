"""A replica goes back to a copy of its disk and witness. The survivors have heard from it since, and hold later entries
that it acknowledged. Unlike `witness_restored_with_its_disk`, they have the evidence.
"""

import shutil
import time

from ..rig import Cluster, cut, expect, heal, need, within

CORES, SECONDS = 2, 10


def test():
    cluster = Cluster(5)
    a, b, c, d, e = cluster.replicas
    cluster.lead(a)
    a.save("before-the-copy")
    c.pause()
    old_disk, old_witness = shutil.copytree(c.data, f"{c.data}.old"), c.witness.read_bytes()
    c.resume()
    for number in range(30):
        c.save(f"after-the-copy-{number}")
        time.sleep(0.1)

    cluster.lead(a)
    cut([a, b], [d, e])
    a.save("acknowledged")
    for node in a, b, c:
        node.pause()
    a.kill(), b.kill(), c.wipe()
    shutil.move(old_disk, c.data)
    c.witness.write_bytes(old_witness)
    c.start()
    expect(not within(8, lambda: d.call("GET", "/v1/jobs/acknowledged")[0] == 404), "an acknowledged job is not_found")
    need(c.is_running(), "the replica did not start")

    heal()
    a.start(), b.start()
    cluster.await_ready(cluster.replicas)
    expect(c.job("acknowledged").get("state") == "waiting", "an acknowledged job is lost once every replica is back")
