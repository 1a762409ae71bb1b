"""Workers over HTTP wait a fifth of their leases between heartbeats, and repeat any that is refused. Each sync takes
0.9 s, and for ten seconds a caller submits more than can be saved.

None may lose its job. The controls are the time before the overload, and a worker with a stream.
"""

import asyncio
import itertools
import multiprocessing
import threading
import time

from ..rig import Cluster, expect, holding_worker, need, now, started, until

CORES, SECONDS = 2, 120
LEASES_MS, OVERLOAD_S = range(1000, 4001, 100), 10


async def overload(node):
    """Up to 90 MB a second."""
    stream, end = await node.stream(), now() + OVERLOAD_S
    for number in itertools.takewhile(lambda _: now() < end, itertools.count(2)):
        if stream.ended:
            stream = await node.stream()
        job = {"key": f"flood-{number}", "queue": "unserved", "payload": bytes(900_000)}
        stream.tell({"submit_job": {"job": job}}, number)
        await asyncio.sleep(0.01)


def send_heartbeats(node, job):
    while node.is_running():
        status, answer = node.call("POST", f"/v1/jobs/{job['key']}/heartbeat", {"token": job["token"]})
        time.sleep((job["lease_ms"] / 5 if status == 200 else answer.get("retry_after_ms", 100)) / 1000)


def jobs_lost_in_an_overload(cluster):
    (gateway,) = cluster.gateways
    holding_worker(cluster, "streaming", "streamed", through=[gateway])
    gateway.save("streamed", queue="streamed", at_most_once=True)
    until("the control to start", lambda: started("streaming"))
    keys = {f"job-{lease_ms}": lease_ms for lease_ms in LEASES_MS}
    for key, lease_ms in keys.items():
        gateway.save(key, at_most_once=True)
        _, job = gateway.call("POST", "/v1/queues/default/take", {"worker": key, "request": key, "lease_ms": lease_ms})
        threading.Thread(target=send_heartbeats, args=[gateway, job], daemon=True).start()

    for replica in cluster.replicas:
        replica.slow_down("sync", 900)
    time.sleep(6)
    need(gateway.read("/v1/queues/default")["running"] == len(keys), "slow syncs alone ended an attempt")
    caller = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(overload(gateway)))
    caller.start()
    caller.join()
    for replica in cluster.replicas:
        replica.slow_down("sync", 0)

    need(gateway.job("streamed")["state"] == "running", "the worker with a stream lost its job too")
    return [key for key in keys if gateway.job(key)["state"] != "running"]


def test():
    # Without the reserves, about one round in six loses nothing.
    for _ in range(6):
        with Cluster(3, slow_disks=True, gateways=1) as cluster:
            lost = jobs_lost_in_an_overload(cluster)
        expect(not lost, f"workers that kept sending heartbeats lost their jobs: {lost}")
