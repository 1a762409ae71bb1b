"""Jobs finish by transactions with large parts, for shards that are slow, while the disks are in their reserve.

No replica may stop. The control sends the same transactions without `completes`, and those are refused in time.
"""

import signal

from ..rig import Cluster, expect, need, now
from ..rig.queues import noise

CORES, SECONDS = 2, 15
PARENTS = 400


def stops(completes):
    cluster = Cluster(1, disk_mib=200)
    (node,) = cluster.replicas
    shards = [cluster.shard(f"s{number}") for number in range(8)]
    need(node.transact("parents", {}, jobs=[{"queue": "parents", "payload": 0}] * PARENTS)[0] == 200, "no jobs")
    take = {"worker": "splitter", "lease_ms": 600_000}
    path = "/v1/queues/parents/take?wait_ms=8000"
    jobs = [node.call("POST", path, take | {"request": str(now())})[1] for _ in range(PARENTS)]
    for shard in shards:
        shard.send_signal(signal.SIGSTOP)
    for number, job in enumerate(jobs):
        options = {"completes": {"job_key": job["key"], "token": job["token"]}} if completes else {}
        parts = {f"s{number % len(shards)}": noise(900_000)}
        node.transact(f"split-{number}", parts, "saved", vote_timeout_ms=120_000, **options)
        if not node.is_running():
            return need("No space left" in node.log(), "it stopped for another reason")
    return False


def test():
    need(not stops(completes=False), "the control stopped a replica")
    expect(not stops(completes=True), "transactions' parts filled the disk, and stopped the replica")
