"""An HTTP worker that confirms its jobs polls through a balancer that hides its hang-up. The worker is restarted, and
then an at-most-once job arrives. The old take is given it, and the new worker must get it all the same.
"""

import json
import socket

from ..rig import Cluster, expect, need, until, within
from ..rig.balancer import Balancer
from ..rig.restores import take

CORES, SECONDS = 1, 7


def test() -> None:
    with Cluster(1) as cluster:
        (node,) = cluster.replicas
        host, port = Balancer(node, False).address.split(":")
        body = json.dumps({"worker": "old", "request": 1, "confirms": True})
        head = f"POST /v1/queues/pay/take?wait_ms=60000 HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}"
        with socket.create_connection((host, int(port))) as connection:
            connection.sendall(f"{head}\r\n\r\n{body}".encode())
            until("the take to wait", lambda: node.read("/v1/queues/pay")["workers"])
        status, job = node.call(
            "PUT", "/v1/jobs/pay-1?wait=started", {"queue": "pay", "payload": 1, "at_most_once": True}
        )
        need(status == 200 and job["state"] == "running", f"the old take was not given the job: {job}")
        attempt = within(30, lambda: take(node, "pay", 1000))
        expect(attempt, "the job never reached the new worker")
