"""Jobs finish by enqueueing others, on a queue that is behind, while the disks are in their reserve.

No replica may stop. The control sends the same transactions without `completes`, and those are refused in time.
"""

import base64
import random

from ..rig import Cluster, expect, need, now

CORES, SECONDS = 2, 20
PARENTS, CHILDREN = 300, 200


def fan_out(completes):
    """Returns the names of the replicas that have stopped."""
    cluster = Cluster(3, disk_mib=256)
    leader, noise = cluster.leader(), random.Random(1)
    need(leader.transact("parents", {}, jobs=[{"queue": "parents", "payload": 0}] * PARENTS)[0] == 200, "no jobs")
    for number in range(PARENTS):
        take = {"worker": "splitter", "request": str(now()), "lease_ms": 600_000}
        status, job = leader.call("POST", "/v1/queues/parents/take?wait_ms=500", take)
        if status == 200:
            payloads = [base64.b64encode(noise.randbytes(3000)).decode() for _ in range(CHILDREN)]
            options = {"jobs": [{"queue": "children", "payload": payload} for payload in payloads]}
            options |= {"completes": {"job_key": job["key"], "token": job["token"]}} if completes else {}
            leader.transact(f"split-{number}", {}, **options)
        if not all(replica.is_running() for replica in cluster.replicas):
            break

    stopped = [replica for replica in cluster.replicas if not replica.is_running()]
    need(all("No space left" in replica.log() for replica in stopped), "a replica stopped for another reason")
    for replica in cluster.replicas:
        replica.wipe()
    return [replica.name for replica in stopped]


def test():
    need(not fan_out(completes=False), "the control stopped a replica")
    stopped = fan_out(completes=True)
    expect(not stopped, f"follow-up jobs filled the disks, and stopped {stopped}")
