"""Finds a name's addresses with the system's resolver.

gRPC's default resolver waits for the name server even if /etc/hosts has the name. Its other one blocks the threads
that carry all of gRPC's connections.
"""

import asyncio
import contextlib
import ipaddress
import socket
import threading
from concurrent.futures import Future

_look_ups: dict[str, Future[list[str]]] = {}
"""Each name's latest. Attempts share one that is under way, so a silent name server holds one thread for a name."""


async def target_of(endpoint: str) -> str:
    """The endpoint as a gRPC target that needs no look-up."""
    host, _, port = endpoint.rpartition(":")
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(host.strip("[]"))
        return endpoint

    addresses = await asyncio.wrap_future(_look_up(host))
    if not any(":" in address for address in addresses):
        return "ipv4:" + ",".join(f"{address}:{port}" for address in addresses)
    # A target has one family, so IPv4 addresses are mapped into IPv6.
    return "ipv6:" + ",".join(f"[{address if ':' in address else '::ffff:' + address}]:{port}" for address in addresses)


def _look_up(host: str) -> Future[list[str]]:
    if (earlier := _look_ups.get(host)) and not earlier.done():
        return earlier
    found: Future[list[str]] = Future()
    # From now on, an attempt that is cancelled cannot cancel it.
    found.set_running_or_notify_cancel()

    def run() -> None:
        try:
            found.set_result([str(at[0]) for *_, at in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)])
        except Exception as error:
            found.set_exception(error)

    # An executor's thread would hold up the program's exit.
    threading.Thread(target=run, name="gavel-resolver", daemon=True).start()
    _look_ups[host] = found
    return found
