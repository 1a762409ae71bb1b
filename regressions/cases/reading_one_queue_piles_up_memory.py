"""One queue of 30,000 is read 4,000 times at once, and then 20 times a second. Open calls may hold 1 GiB at most."""

import contextlib
import socket

from ..rig import API_PORT, Cluster, expect, need, resident_mib, within
from ..rig.restores import save_in_order

CORES, SECONDS = 2, 10


def test():
    (node,) = Cluster(1).replicas
    queues = [str(n).rjust(128, "q") for n in range(30_000)]
    save_in_order(node, "backlog", [{"queue": queue, "payload": 0} for queue in queues])
    before, callers = resident_mib([node.process.pid]), []

    def ask():
        callers.append(socket.create_connection((node.ip, API_PORT)))
        callers[-1].sendall(f"GET /v1/queues/{queues[1]} HTTP/1.1\r\nHost: {node.address}\r\n\r\n".encode())

    def has_grown():
        return resident_mib([node.process.pid]) > before + 1024

    def is_answered(caller):
        with contextlib.suppress(BlockingIOError):
            return caller.recv(1, socket.MSG_DONTWAIT | socket.MSG_PEEK)

    def has_grown_or_caught_up():
        ask()
        return has_grown() or all(map(is_answered, callers[:4000]))

    for _ in range(4000):
        ask()
    need(callers[0].recv(12) == b"HTTP/1.1 200", "the first read failed")
    has_ended = within(90, has_grown_or_caught_up)
    need(node.is_running(), "the replica exited")
    expect(not has_grown(), "reads of one queue took over 1 GiB of memory")
    expect(has_ended, "the reads were not all answered")
