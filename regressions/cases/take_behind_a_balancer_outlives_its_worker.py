"""An HTTP worker polls through a balancer that keeps a request open after its caller has gone, as HAProxy does in HTTP
mode. The worker is restarted, and then an at-most-once job arrives. The new worker must get it.

In the control, the balancer passes the close on.
"""

import json
import socket

from ..rig import Cluster, expect, need, until, within
from ..rig.balancer import Balancer
from ..rig.restores import take

CORES, SECONDS = 1, 6


def is_given_to_the_new_worker(passes_closes_on: bool) -> bool:
    with Cluster(1) as cluster:
        (node,) = cluster.replicas
        host, port = Balancer(node, passes_closes_on).address.split(":")
        body = json.dumps({"worker": "old", "request": 1})
        head = f"POST /v1/queues/pay/take?wait_ms=60000 HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}"
        with socket.create_connection((host, int(port))) as connection:
            connection.sendall(f"{head}\r\n\r\n{body}".encode())
            until("the take to wait", lambda: node.read("/v1/queues/pay")["workers"])
        need(not take(node, "pay", 1000), "there was a job already")
        node.save("pay-1", queue="pay", at_most_once=True)
        return bool(within(3, lambda: take(node, "pay", 1000)))


def test() -> None:
    need(is_given_to_the_new_worker(passes_closes_on=True), "the control's job went to the worker that had gone")
    expect(is_given_to_the_new_worker(passes_closes_on=False), "the job went to the worker that had gone")
