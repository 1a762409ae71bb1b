"""Puts a replica far from the others. Not every kernel can delay packets, so a proxy does."""

import asyncio
import contextlib
import multiprocessing
from asyncio import StreamReader, StreamWriter
from multiprocessing.synchronize import Event

from .cluster import PEER_PORT
from .processes import shell

PROXY_PORT, PROXY_IP = 7502, "127.0.0.9"


def move_away(ip: str, round_trip_ms: int) -> None:
    """Call it once, while the replica at this address is down. Only the links between replicas are delayed."""
    is_listening = multiprocessing.Event()
    multiprocessing.Process(target=_run, args=[round_trip_ms / 2000, is_listening], daemon=True).start()
    is_listening.wait()
    to_proxy = f"ip saddr != {PROXY_IP} tcp dport {PEER_PORT} dnat to :{PROXY_PORT}"
    rules = "".join(f"ip {end} {ip} {to_proxy}\n" for end in ("saddr", "daddr"))
    shell("nft -f -", f"table ip distance {{\nchain output {{\ntype nat hook output priority 0\n{rules}}}\n}}\n")


def _run(delay_s: float, is_listening: Event) -> None:
    async def relay(reader: StreamReader, writer: StreamWriter) -> None:
        ip = writer.get_extra_info("sockname")[0]
        try:
            answers, onward = await asyncio.open_connection(ip, PEER_PORT, local_addr=(PROXY_IP, 0))
        except OSError:
            writer.close()
        else:
            await asyncio.gather(_copy(reader, onward, delay_s), _copy(answers, writer, delay_s))

    async def serve() -> None:
        server = await asyncio.start_server(relay, "0.0.0.0", PROXY_PORT)
        is_listening.set()
        await server.serve_forever()

    asyncio.run(serve())


async def _copy(reader: StreamReader, writer: StreamWriter, delay_s: float) -> None:
    def deliver(data: bytes) -> None:
        if not writer.is_closing():
            writer.write(data)

    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(delay_s, deliver, data)
    loop.call_later(delay_s, writer.close)
