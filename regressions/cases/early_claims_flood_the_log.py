"""HTTP workers work off a queue that may start 5 jobs a second. Their gateway is paused once, for 0.8 s.

Seconds later, a job must cost the log only a few entries. The control pauses and resumes the queue.
"""

import threading
import time

from ..rig import Cluster, expect, need, now, until
from ..rig.queues import set_limits
from ..rig.restores import save_in_order

CORES, SECONDS = 2, 20
WORKERS, RATE, SPAN_S, MOST_ENTRIES = 30, 5, 3, 25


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

    def entries_per_job():
        entries, jobs = leader.status()["commit_index"], len(completed)
        time.sleep(SPAN_S)
        entries, jobs = leader.status()["commit_index"] - entries, len(completed) - jobs
        print(f"{jobs} jobs and {entries} entries in {SPAN_S} s")
        return entries / need(jobs, "no job was completed")

    def is_cheap_afresh():
        set_limits(leader, "default", paused=True)
        time.sleep(2)
        set_limits(leader, "default", paused=False)
        return entries_per_job() < MOST_ENTRIES

    for number in range(WORKERS):
        threading.Thread(target=work, args=[number], daemon=True).start()
    time.sleep(1)
    gateway.pause()
    time.sleep(0.8)
    gateway.resume()
    time.sleep(8)
    entries = entries_per_job()
    until("the control", is_cheap_afresh)
    expect(entries < MOST_ENTRIES, f"8 s after a pause, each job took {entries:.0f} entries of the log")
