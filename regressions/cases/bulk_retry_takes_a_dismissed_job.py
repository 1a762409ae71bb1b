"""A bulk retry has begun on a long list, and jobs near its end are then dismissed. None of those may be retried.

The jobs share a concurrency key, so they are retried one at a time.
"""

from concurrent.futures import ThreadPoolExecutor

from ..rig import Cluster, expect, gavel, need, until
from ..rig.restores import back_up, listed, save_in_order

CORES, SECONDS = 1, 20
KEYS = [f"job-{n}" for n in range(600)]


def test():
    with Cluster(1) as cluster:
        jobs = [{"key": key, "queue": "default", "payload": 0, "concurrency_key": "one"} for key in KEYS]
        save_in_order(cluster.replicas[0], "batch", jobs)
        back_up(cluster)
    cluster = Cluster(1, backup=["backup"])
    (node,) = cluster.replicas
    cluster.reopen()

    with ThreadPoolExecutor() as pool:
        bulk = pool.submit(gavel, "job", "retry", "--state", "lost", "--queue", "default", *cluster.reach())
        until("the first retry", lambda: listed(node, "waiting"))
        # A dismissal that comes after its job's retry is refused.
        dismissed = {key for key in KEYS[::-60] if node.call("POST", f"/v1/jobs/{key}/dismiss")[0] == 200}
        bulk.result()

    retried = {key.removesuffix(".retry") for key in listed(node, "waiting")}
    print(f"{len(dismissed)} were dismissed in time")
    need(retried | dismissed == set(KEYS), "some job was neither retried nor dismissed")
    expect(not retried & dismissed, f"{len(retried & dismissed)} jobs were dismissed, and then retried")
