"""Messages between a worker and its session's process, over a socket that only they hold."""

import asyncio
import io
import pickle
import socket
import time
from typing import Any

from ..credentials import Credentials

_LENGTH_BYTES = 4


class _Pickler(pickle.Pickler):
    """Sends a program's own subclasses, such as an enum of its queues, as their bases. The other side lacks them."""

    def reducer_override(self, value: object) -> Any:
        match value:
            case str():
                return str, (str.__str__(value),)
            case int():
                return int, (int(value),)
            case float():
                return float, (float(value),)
            case Credentials():
                return object.__new__, (Credentials,), vars(value)
        return NotImplemented


class Channel:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self.heard_at = time.monotonic()

    @classmethod
    async def over(cls, connected: socket.socket) -> "Channel":
        return cls(*await asyncio.open_connection(sock=connected))

    def send(self, *message: object) -> None:
        if not self._writer.is_closing():
            _Pickler(buffer := io.BytesIO()).dump(message)
            encoded = buffer.getvalue()
            self._writer.write(len(encoded).to_bytes(_LENGTH_BYTES, "big") + encoded)

    async def receive(self) -> Any:
        """None once the other side has gone."""
        try:
            length = int.from_bytes(await self._reader.readexactly(_LENGTH_BYTES), "big")
            encoded = await self._reader.readexactly(length)
        except (asyncio.IncompleteReadError, ConnectionError):
            return None
        self.heard_at = time.monotonic()
        return pickle.loads(encoded)

    def close(self) -> None:
        self._writer.close()
