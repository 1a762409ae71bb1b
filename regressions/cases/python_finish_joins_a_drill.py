"""A Python worker is connected to the live cluster, and its address leads to a drill during its first `Finish`.

Once the drill has gone, later jobs must succeed. The control has finished one job before the address changes.
"""

import threading

import gavel

from ..rig import Cluster, expect, need, until, within
from ..rig.balancer import Balancer
from ..rig.restores import back_up

CORES, SECONDS = 1, 10


def later_job(has_finished_before):
    cluster = Cluster(1)
    back_up(cluster, backup := f"backup-{has_finished_before}")
    (live,), (drill,) = cluster.replicas, Cluster(1, backup=[backup, "--drill"]).replicas
    balancer = Balancer(live)
    worker = gavel.Worker(balancer.address, fixed_endpoints=True, slots=2)
    worker.handler("default")(lambda _: gavel.Finish(jobs=[gavel.JobSpec("next")]))
    worker.handler("plain")(lambda _: None)
    threading.Thread(target=worker.run, daemon=True).start()

    def has_ended(key):
        return live.job(key)["state"] not in ("waiting", "running")

    live.save("before", queue="default" if has_finished_before else "plain")
    until("the first job", lambda: has_ended("before"))
    balancer.node = drill
    live.save("during", max_attempts=1)
    within(3, lambda: has_ended("during"))
    balancer.node = live
    drill.kill()
    live.save("later", backoff_ms=10)
    until("the later job", lambda: has_ended("later"))
    return live.job("later")


def test():
    need(later_job(has_finished_before=True)["state"] == "succeeded", "the control's job did not succeed")
    job = later_job(has_finished_before=False)
    expect(job["state"] == "succeeded", f"with the drill gone, a sound job has {job['state']}: {job['error']}")
