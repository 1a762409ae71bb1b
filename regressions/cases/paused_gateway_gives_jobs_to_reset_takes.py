"""Takes are waiting at a gateway over HTTP/2, and their callers reset them while it is paused, but keep their
connections, as Go's client and most proxies do. Only then are at-most-once jobs saved.

When the gateway wakes, no job may be lost to those takes. The control has no pause.
"""

import json
import socket
import time

from ..rig import API_PORT, Cluster, expect, need, until
from ..rig.restores import listed, save_in_order

CORES, SECONDS = 2, 20
TAKES, TRIES = 2000, 4
DATA, HEADERS, RST_STREAM, SETTINGS = 0, 1, 3, 4
END_STREAM, END_HEADERS, CANCEL = 1, 4, 8


def frame(kind: int, flags: int, stream: int, payload: bytes) -> bytes:
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def waiting_take(ip: str, queue: str, number: int) -> socket.socket:
    body = json.dumps({"worker": f"worker-{number % 50}", "request": number, "lease_ms": 500}).encode()
    path = f"/v1/queues/{queue}/take?wait_ms=60000"
    headers = {":method": "POST", ":scheme": "http", ":authority": "localhost", ":path": path}
    block = "".join(f"\0{len(name):c}{name}{len(value):c}{value}" for name, value in headers.items()).encode()
    connection = socket.create_connection((ip, API_PORT))
    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0, b""))
    connection.sendall(frame(HEADERS, END_HEADERS, 1, block) + frame(DATA, END_STREAM, 1, body))
    return connection


def lost_jobs(cluster: Cluster, queue: str, pauses: bool) -> int:
    (gateway,), replica = cluster.gateways, cluster.leader()
    kept, *connections = [waiting_take(gateway.ip, queue, number) for number in range(TAKES)]
    time.sleep(1)
    if pauses:
        gateway.pause()
    for connection in connections:
        connection.sendall(frame(RST_STREAM, 0, 1, CANCEL.to_bytes(4, "big")))
    time.sleep(0.3)
    save_in_order(replica, queue, [{"queue": queue, "payload": 0, "at_most_once": True}] * TAKES)
    gateway.resume()
    time.sleep(1.5)
    until("the take that was not reset to get a job", lambda: b'"token"' in kept.recv(1 << 16, socket.MSG_PEEK))
    for connection in kept, *connections:
        connection.close()
    # A job whose take has gone stays running until it is lost.
    return len(listed(replica, "running", queue) + listed(replica, "lost", queue)) - 1


def test() -> None:
    cluster = Cluster(3, gateways=1)
    need(not lost_jobs(cluster, "control", pauses=False), "the control lost jobs")
    for number in range(TRIES):
        lost = lost_jobs(cluster, f"paused-{number}", pauses=True)
        expect(not lost, f"{lost} jobs were lost to takes that had been reset, in try {number + 1}")
