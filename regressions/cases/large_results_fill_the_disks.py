"""Small jobs are taken onto small disks, and then each ends with a result of 60 KB. No replica may stop.

Once the disks are full and the jobs have stopped coming, they are grown, and every job must finish.
"""

import base64
import random

from ..rig import Cluster, expect, in_parallel, need, now, shell, within

CORES, SECONDS = 3, 30
BATCHES, JOBS_PER_BATCH = 8, 1000


def test():
    cluster = Cluster(3, disk_mib=256)
    leader, completed, deadline = cluster.leader(), [], now() + 200
    result = base64.b64encode(random.Random(1).randbytes(45_000)).decode()
    jobs = [{"queue": "default", "payload": 0}] * JOBS_PER_BATCH
    answers = [leader.transact(f"batch-{number}", {}, jobs=jobs) for number in range(BATCHES)]
    saved = JOBS_PER_BATCH * need(sum(status == 200 for status, _ in answers), f"no job was saved: {answers[0]}")

    def all_run():
        return all(replica.is_running() for replica in cluster.replicas)

    def work(number, patience):
        worked_at = now()
        while all_run() and len(completed) < saved and now() < min(deadline, worked_at + patience):
            take = {"worker": f"worker-{number}", "request": str(now())}
            status, job = leader.call("POST", "/v1/queues/default/take?wait_ms=500", take)
            if status == 200:
                ending = {"token": job["token"], "result": result}
                if leader.call("POST", f"/v1/jobs/{job['key']}/complete", ending)[0] == 200:
                    completed.append(job["key"])
                    worked_at = now()

    in_parallel(lambda number: work(number, 4), range(16), threads=16)
    need(completed, "no job was completed")
    for replica in cluster.replicas:
        need(replica.is_running() or "No space left" in replica.log(), f"{replica.name} stopped for another reason")
    expect(all_run(), f"results filled a disk and stopped a replica, after {len(completed)} of {saved} jobs")
    expect(len(completed) * len(result) > 128 << 20, f"only {len(completed)} jobs ran, with half of each disk free")

    for replica in cluster.replicas:
        shell(f"mount -o remount,size=1g {replica.data.parent}")
    cluster.echo_worker(slots=64)
    expect(within(60, lambda: leader.status().get("open_jobs") == 0), "jobs still wait, although there is room")
