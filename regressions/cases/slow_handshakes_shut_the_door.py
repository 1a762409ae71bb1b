"""A stranger makes some hundreds of handshakes a second, and finishes each one late. Others' dials must be answered.

The control is as many handshakes that are prompt.
"""

import collections
import contextlib
import socket
import threading
import time

from ..rig import API_PORT, Cluster, drop, expect, need

CORES, SECONDS = 1, 15
STRANGER, DIALS = "127.0.0.200", 20


def dial_and_speak_late(address, stop):
    dials = collections.deque()
    while not stop.wait(0.01):
        for _ in range(10):
            dial = socket.socket()
            dial.setblocking(False)
            dial.bind((STRANGER, 0))
            dial.connect_ex(address)
            dials.append((time.monotonic(), dial))
        while dials and dials[0][0] < time.monotonic() - 0.13:
            with dials.popleft()[1] as dial, contextlib.suppress(OSError):
                dial.send(b"x")


def count_answered(address):
    time.sleep(2)
    answered = 0
    for _ in range(DIALS):
        with contextlib.suppress(TimeoutError), socket.create_connection(address, 0.2):
            answered += 1
        time.sleep(0.2)
    return answered


def test():
    (node,) = Cluster(1, is_secure=True).replicas
    address, stop = (node.ip, API_PORT), threading.Event()
    threading.Thread(target=dial_and_speak_late, args=(address, stop), daemon=True).start()
    need(count_answered(address) >= DIALS - 1, "the control failed")
    # The handshake then ends only with the first byte.
    drop(f"ip saddr {STRANGER} tcp flags == ack")
    answered = count_answered(address)
    stop.set()
    expect(answered >= DIALS - 1, f"{answered} of {DIALS} dials were answered on an idle network")
