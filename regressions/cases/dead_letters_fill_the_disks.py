"""Another program takes most of the disks' room while large jobs wait. They then fail for good. No replica may stop.

Each attempt has room set aside for a result, but a dead letter keeps its payload, which can be 16 times as large.
In the control, they succeed.
"""

import time

from ..rig import Cluster, expect, fill, in_parallel, need, timed_key, until
from ..rig.queues import noise
from ..rig.restores import take

CORES, SECONDS = 2, 35
JOBS, FREE_MIB = 100, 60


def stopped_replicas(verb, ending):
    cluster = Cluster(3, disk_mib=640)
    leader, payload = cluster.leader(), noise(1_000_000)
    for number in range(JOBS):
        leader.save(f"j{number}", payload, max_attempts=1)
    time.sleep(4)  # Snapshots and spare segments are being written.
    for replica in cluster.replicas:
        fill(replica.data.parent, FREE_MIB << 20)
    until("a refusal", lambda: "disks" in leader.submit(timed_key())[1].get("detail", ""), 5)
    time.sleep(2)

    def end(attempt):
        return leader.call("POST", f"/v1/jobs/{attempt['key']}/{verb}", {"token": attempt["token"]} | ending)

    def work(_):
        for attempt in iter(lambda: take(leader), None):
            end(attempt)

    for attempt in need(list(iter(lambda: take(leader), None)), "no job started"):
        end(attempt)
    # These fill each slot again as soon as it is free, many times between two readings of the room.
    in_parallel(work, range(16))
    time.sleep(3)
    stopped = [replica for replica in cluster.replicas if not replica.is_running()]
    need(all("No space left" in replica.log() for replica in stopped), "a replica stopped for another reason")
    return len(stopped)


def test():
    need(not stopped_replicas("complete", {}), "a replica stopped although the jobs succeeded")
    stopped = stopped_replicas("fail", {"error": "the carrier is down"})
    expect(not stopped, f"dead letters filled the disks, and stopped {stopped} replicas of 3")
