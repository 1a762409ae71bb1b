"""Moments that the recorders tell each other. Unlike signals, these get through while the cluster is down."""

import asyncio
import contextlib
import json
from collections import defaultdict
from collections.abc import AsyncIterator

# No cut touches it.
PORT = 7741
# Longer than any step can take, so it ends only a wait for a recorder that has died.
PATIENCE_S = 600


async def serve(host: str, port: int = PORT) -> asyncio.Server:
    """Passes every line on to every recorder, including those that connect later."""
    lines: list[bytes] = []
    writers: list[asyncio.StreamWriter] = []

    async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(b"".join(lines))
        writers.append(writer)
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, asyncio.CancelledError):
            async for line in reader:
                lines.append(line)
                for each in writers:
                    each.write(line)
        writers.remove(writer)

    return await asyncio.start_server(relay, host, port)


class Board:
    def __init__(self, writer: asyncio.StreamWriter) -> None:
        self.writer = writer
        self.posts: defaultdict[str, asyncio.Future[float]] = defaultdict(asyncio.Future)

    def post(self, name: str, moment: float) -> None:
        self.writer.write(json.dumps([name, moment]).encode() + b"\n")

    async def read(self, name: str) -> float:
        async with asyncio.timeout(PATIENCE_S):
            return await asyncio.shield(self.posts[name])

    async def listen(self, reader: asyncio.StreamReader) -> None:
        async for line in reader:
            name, moment = json.loads(line)
            self.posts[name].set_result(moment)


@contextlib.asynccontextmanager
async def connect(host: str, port: int = PORT) -> AsyncIterator[Board]:
    reader, writer = await asyncio.open_connection(host, port)
    board = Board(writer)
    listener = asyncio.create_task(board.listen(reader))
    try:
        yield board
    finally:
        listener.cancel()
        writer.close()
