"""Small jobs are taken onto small disks. Each ends with a transaction that has a large part for a shard that is down.

No replica may stop. The control sends the same transactions without `completes`, and has them refused in time.
"""

from ..rig import Cluster, expect, need, within
from ..rig.queues import noise
from ..rig.restores import save_in_order, take

CORES, SECONDS = 2, 15
JOBS, SHARDS, PART = 1000, 3, noise(300_000)


def replicas_stopped(completes):
    cluster = Cluster(3, disk_mib=256)
    leader, saved = cluster.leader(), 0
    for number in range(SHARDS):
        cluster.shard(f"s{number}").kill()
    save_in_order(leader, "backlog", [{"queue": "default", "payload": 0}] * JOBS)
    for job in [need(take(leader), "a take got no job") for _ in range(JOBS)]:
        ending = {"completes": {"job_key": job["key"], "token": job["token"]}} if completes else {}
        status, answer = leader.transact(job["key"], {f"s{saved % SHARDS}": PART}, "saved", **ending)
        saved += status == 200
        if status == 429 or not all(replica.is_running() for replica in cluster.replicas):
            break
    print(f"{saved} transactions were saved, and then a call got {status}: {answer}")
    within(2, lambda: not leader.is_running())
    stopped = [replica for replica in cluster.replicas if "No space left" in replica.log()]
    need(saved, "no transaction was saved")
    return len(stopped)


def test():
    need(not replicas_stopped(completes=False), "the control filled a disk")
    stopped = replicas_stopped(completes=True)
    expect(not stopped, f"transactions that complete jobs filled the disks of {stopped} replicas")
