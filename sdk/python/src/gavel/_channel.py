"""Child processes of the SDK, and messages to them, over a socket that only the two hold."""

import asyncio
import contextlib
import io
import os
import pickle
import socket
import subprocess
import sys
import time
from collections.abc import Generator
from pathlib import Path
from typing import Any

from .credentials import Credentials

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


def spawn(module: str, stdin: socket.socket, *pass_fds: int) -> "subprocess.Popen[bytes]":
    """Runs the module's `main` in a new Python, and gives it this process's id."""
    # In a frozen or embedded program, the executable is that program.
    if getattr(sys, "frozen", False) or not Path(sys.executable or "").name.startswith(("python", "pypy")):
        raise OSError("a child process needs an ordinary Python")
    bootstrap = f"import sys; sys.path[:] = sys.argv[2:]; import {module} as it; it.main(int(sys.argv[1]))"
    argv = [sys.executable, "-c", bootstrap, str(os.getpid()), *map(str, sys.path)]
    return subprocess.Popen(
        argv, stdin=stdin.fileno(), stdout=subprocess.DEVNULL, pass_fds=pass_fds, start_new_session=True
    )


def _pack(message: object) -> bytes:
    _Pickler(buffer := io.BytesIO()).dump(message)
    return buffer.tell().to_bytes(_LENGTH_BYTES, "big") + buffer.getvalue()


def exchange(connected: socket.socket, *message: object) -> Generator[Any, None, None]:
    """Blocks while it sends a message, and reads each answer until the other side goes or the socket times out."""
    with contextlib.suppress(OSError, EOFError, pickle.UnpicklingError):
        connected.sendall(_pack(message))
        with connected.makefile("rb") as reader:
            while length := int.from_bytes(reader.read(_LENGTH_BYTES), "big"):
                yield pickle.loads(reader.read(length))


class Channel:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self.heard_at = time.monotonic()

    @classmethod
    async def over(cls, connected: socket.socket) -> "Channel":
        return cls(*await asyncio.open_connection(sock=connected))

    def send(self, *message: object) -> None:
        if not self._writer.is_closing():
            self._writer.write(_pack(message))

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
