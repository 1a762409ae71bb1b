"""One address whose new connections can be sent elsewhere, as a load balancer's or a DNS name's can."""

import contextlib
import socket
import threading

from .cluster import API_PORT, Node


class Balancer:
    """Set `node` to change where new connections go. Those that are open stay where they are."""

    def __init__(self, node: Node, passes_closes_on: bool = True) -> None:
        self.node, self._passes_closes_on = node, passes_closes_on
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            near, _ = self._listener.accept()
            try:
                far = socket.create_connection((self.node.ip, API_PORT))
            except OSError:
                near.close()
                continue
            for way in (near, far, self._passes_closes_on), (far, near, True):
                threading.Thread(target=_copy, args=way, daemon=True).start()


def _copy(source: socket.socket, sink: socket.socket, passes_close_on: bool) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    if passes_close_on:
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
