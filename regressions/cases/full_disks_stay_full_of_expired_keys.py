"""Finished jobs' results fill the disks until new work is refused. Once their keys expire, it must be taken again."""

import time

from ..rig import MIB, Cluster, disk_mib, expect, fill, in_parallel, need, timed_key, until, within

CORES, SECONDS = 3, 30


def test():
    cluster = Cluster(3, "--key-retention", "15s", "--log-mib", 16, disk_mib=1024)
    leader = cluster.leader()

    def finish(_):
        leader.save(timed_key())
        take = {"worker": "worker", "request": timed_key()}
        job = until("a job", lambda: (it := leader.call("POST", "/v1/queues/default/take", take))[0] == 200 and it[1])
        result = {"token": job["token"], "result": "".join(timed_key() for _ in range(40)) * 41}
        until("its end", lambda: leader.call("POST", f"/v1/jobs/{job['key']}/complete", result)[0] == 200)

    in_parallel(finish, range(1900))
    need(disk_mib(leader.data / "keys") > 100, "the keys take too little room")
    for replica in cluster.replicas:
        fill(replica.data.parent, 30 * MIB)
    until("a refusal", lambda: "disks" in leader.submit(timed_key())[1].get("detail", ""))

    def is_taken():
        time.sleep(0.2)
        return disk_mib(leader.data / "keys") < 64 and leader.submit(timed_key())[0] == 200

    expect(within(45, is_taken), "expired keys stay on the disks, and new work is refused")
