"""HTTP workers work off a queue that may start 5 jobs a second. Their gateway is paused twice, for under 1 s.

Forty jobs later, a job must cost the log only a few entries. The control pauses and resumes the queue.
"""

import threading
import time

from ..rig import Cluster, expect, now, until
from ..rig.queues import set_limits
from ..rig.restores import save_in_order

CORES, SECONDS = 2, 20
WORKERS, RATE, MOST_ENTRIES = 30, 5, 25


def test():
    cluster = Cluster(3, gateways=1)
    leader, (gateway,), completed = cluster.leader(), cluster.gateways, []
    set_limits(leader, "default", max_per_s=RATE)
    save_in_order(leader, "backlog", [{"queue": "default", "payload": 0}] * 2000)

    def work(number):
        while True:
            take = {"worker": f"worker-{number}", "request": str(now())}
            status, job = gateway.call("POST", "/v1/queues/default/take?wait_ms=8000", take)
            if status == 200:
                completed.append(gateway.call("POST", f"/v1/jobs/{job['key']}/complete", {"token": job["token"]}))

    def await_jobs(count: int) -> None:
        total = len(completed) + count
        until(f"{count} more jobs", lambda: len(completed) >= total)

    def entries_per_job():
        entries, jobs = leader.status()["commit_index"], len(completed)
        await_jobs(15)
        entries, jobs = leader.status()["commit_index"] - entries, len(completed) - jobs
        print(f"{jobs} jobs and {entries} entries")
        return entries / jobs

    def is_cheap_afresh():
        set_limits(leader, "default", paused=True)
        time.sleep(2)
        set_limits(leader, "default", paused=False)
        return entries_per_job() < MOST_ENTRIES

    for number in range(WORKERS):
        threading.Thread(target=work, args=[number], daemon=True).start()
    # Offers lapse in a pause that a busy machine stretches beyond 1 s, and then gain no lead.
    for pause_s in 0.8, 0.5:
        await_jobs(5)
        gateway.pause()
        time.sleep(pause_s)
        gateway.resume()
    await_jobs(40)
    entries = entries_per_job()
    until("the control", is_cheap_afresh)
    expect(entries < MOST_ENTRIES, f"40 jobs after a pause, each job took {entries:.0f} entries of the log")
