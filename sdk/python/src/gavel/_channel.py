"""Child processes of the SDK, and messages to them, over a socket that only the two hold."""

import asyncio
import contextlib
import io
import os
import pickle
import socket
import subprocess
import sys
from collections.abc import Callable, Generator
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


class NoInterpreter(OSError):
    """No later try at starting a child process would do better."""


def _interpreter() -> str:
    """In a frozen or embedded program, as under uWSGI, `sys.executable` is that program."""
    if getattr(sys, "frozen", False):
        raise NoInterpreter("a child process needs an ordinary Python, and this program is frozen")
    if Path(sys.executable or "").name.startswith(("python", "pypy")):
        return sys.executable
    # The child is given this process's `sys.path`, so it must be of the same version.
    name = f"python{sys.version_info.major}.{sys.version_info.minor}{getattr(sys, 'abiflags', '')}"
    for prefix in sys.exec_prefix, sys.base_exec_prefix:
        if os.access(found := Path(prefix, "bin", name), os.X_OK):
            return str(found)
    raise NoInterpreter(f"{sys.exec_prefix} has no bin/{name}; set sys.executable, as uWSGI's py-sys-executable does")


def spawn(module: str, stdin: socket.socket, *pass_fds: int) -> "subprocess.Popen[bytes]":
    """Runs the module's `main` in a new Python, and gives it this process's id."""
    bootstrap = f"import sys; sys.path[:] = sys.argv[2:]; import {module} as it; it.main(int(sys.argv[1]))"
    argv = [_interpreter(), "-c", bootstrap, str(os.getpid()), *map(str, sys.path)]
    return subprocess.Popen(
        argv, stdin=stdin.fileno(), stdout=subprocess.DEVNULL, pass_fds=pass_fds, start_new_session=True
    )


def pack(message: object) -> bytes:
    _Pickler(buffer := io.BytesIO()).dump(message)
    return buffer.tell().to_bytes(_LENGTH_BYTES, "big") + buffer.getvalue()


def read_messages(connected: socket.socket) -> Generator[Any, None, None]:
    """Blocks for each message, until the other side goes or the socket times out."""
    with contextlib.suppress(OSError, EOFError, pickle.UnpicklingError), connected.makefile("rb") as reader:
        while length := int.from_bytes(reader.read(_LENGTH_BYTES), "big"):
            yield pickle.loads(reader.read(length))


def exchange(connected: socket.socket, *message: object) -> Generator[Any, None, None]:
    """Blocks while it sends a message, and reads each answer."""
    with contextlib.suppress(OSError):
        connected.sendall(pack(message))
        yield from read_messages(connected)


def exchange_once(connected: socket.socket, *message: object) -> Any:
    """Blocks while it sends a message, and reads one answer and nothing after it. None if the other side has gone."""
    with contextlib.suppress(OSError, EOFError, pickle.UnpicklingError):
        connected.sendall(pack(message))
        length = int.from_bytes(connected.recv(_LENGTH_BYTES, socket.MSG_WAITALL), "big")
        return pickle.loads(connected.recv(length, socket.MSG_WAITALL)) if length else None
    return None


class Dispatcher(asyncio.Protocol):
    """Gives `take` each message as soon as it is read."""

    def __init__(self, take: Callable[[Any], None]) -> None:
        self.closed = asyncio.Event()
        self._take = take
        self._unread = bytearray()
        self._socket: socket.socket | None = None
        self._transport: asyncio.Transport | None = None

    async def open(self, connected: socket.socket) -> None:
        self._socket = connected
        await asyncio.get_running_loop().create_connection(lambda: self, sock=connected)

    def send(self, *message: object) -> None:
        if self._transport and not self._transport.is_closing():
            self._transport.write(pack(message))

    def close(self) -> None:
        if self._transport:
            self._transport.close()

    def connection_made(self, transport: Any) -> None:
        self._transport = transport

    def data_received(self, data: bytes) -> None:
        self._unread += data
        while len(self._unread) >= _LENGTH_BYTES:
            end = _LENGTH_BYTES + int.from_bytes(self._unread[:_LENGTH_BYTES], "big")
            if len(self._unread) < end:
                return
            encoded = self._unread[_LENGTH_BYTES:end]
            del self._unread[:end]
            self._take(pickle.loads(encoded))

    def connection_lost(self, _: Exception | None) -> None:
        # asyncio stops reading at a write that fails, but the other side's last messages are still there.
        assert self._socket
        with contextlib.suppress(OSError):
            while data := self._socket.recv(1 << 16):
                self.data_received(data)
        self.closed.set()


class Channel:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    @classmethod
    async def over(cls, connected: socket.socket) -> "Channel":
        return cls(*await asyncio.open_connection(sock=connected))

    def send(self, *message: object) -> None:
        if not self._writer.is_closing():
            self._writer.write(pack(message))

    async def receive(self) -> Any:
        """None once the other side has gone."""
        try:
            length = int.from_bytes(await self._reader.readexactly(_LENGTH_BYTES), "big")
            encoded = await self._reader.readexactly(length)
        except (asyncio.IncompleteReadError, ConnectionError):
            return None
        return pickle.loads(encoded)

    def close(self) -> None:
        self._writer.close()
