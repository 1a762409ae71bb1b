"""Takes are waiting at a gateway, and their callers hang up while it is paused. Only then are at-most-once jobs saved.

When the gateway wakes, no job may be lost to those takes. The control has no pause.
"""

import json
import socket
import time

from ..rig import API_PORT, Cluster, expect, need
from ..rig.restores import listed, save_in_order

CORES, SECONDS = 2, 44
TAKES, TRIES = 2000, 12


def waiting_take(gateway, queue, number):
    body = json.dumps({"worker": f"worker-{number % 50}", "request": number, "lease_ms": 500})
    head = f"POST /v1/queues/{queue}/take?wait_ms=60000 HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}"
    connection = socket.create_connection((gateway.ip, API_PORT))
    connection.sendall(f"{head}\r\n\r\n{body}".encode())
    return connection


def lost_jobs(cluster, queue, pauses):
    (gateway,), replica = cluster.gateways, cluster.leader()
    connections = [waiting_take(gateway, queue, number) for number in range(TAKES)]
    time.sleep(1)
    if pauses:
        gateway.pause()
    for connection in connections:
        connection.close()
    time.sleep(0.3)
    save_in_order(replica, queue, [{"queue": queue, "payload": 0, "at_most_once": True}] * TAKES)
    gateway.resume()
    time.sleep(1.5)
    # A job whose take has gone stays running until it is lost.
    return len(listed(replica, "running", queue) + listed(replica, "lost", queue))


def test():
    cluster = Cluster(3, gateways=1)
    need(not lost_jobs(cluster, "control", pauses=False), "the control lost jobs")
    for number in range(TRIES):
        lost = lost_jobs(cluster, f"paused-{number}", pauses=True)
        expect(not lost, f"{lost} jobs were lost to takes whose connections had closed, in try {number + 1}")
