"""An HTTP worker dies with two jobs, and is started again under its name before the timeout of one of them.

Its successor works on a third job. The first two must not be charged. In the control the successor has another name.
"""

import time
import uuid

from ..rig import Cluster, expect, need
from ..rig.cluster import Node

CORES, SECONDS = 1, 16


def take(node: Node, queue: str, worker: str) -> dict:
    body = {"worker": worker, "request": uuid.uuid4().hex, "lease_ms": 6000}
    status, attempt = node.call("POST", f"/v1/queues/{queue}/take?wait_ms=2000", body)
    return need(status == 200 and attempt, f"a take got {status}")


def bystander_after_a_crash(node: Node, queue: str, successor: str) -> dict:
    node.save(f"{queue}-bystander", queue=queue, timeout_ms=3000, max_attempts=1)
    node.save(f"{queue}-killer", queue=queue)
    take(node, queue, queue), take(node, queue, queue)

    node.save(f"{queue}-next", queue=queue)
    attempt = take(node, queue, successor)
    for _ in range(16):
        time.sleep(0.5)
        node.call("POST", f"/v1/jobs/{attempt['key']}/heartbeat", {"token": attempt["token"]})
    return node.job(f"{queue}-bystander")


def test() -> None:
    (node,) = Cluster(1).replicas
    job = bystander_after_a_crash(node, "control", successor="another")
    need(job["state"] == "waiting", f"the control's job is {job}")
    job = bystander_after_a_crash(node, "mail", successor="mail")
    expect(job["state"] == "waiting", f"a job was charged for its worker's crash: {job['state']}, {job['error']}")
