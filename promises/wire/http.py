"""An HTTP/1.1 client that never repeats a request, so that each attempt in a record is exactly one."""

import asyncio
import json
import time

IDLE_S, MOST_IDLE = 3, 32


class Unsent(OSError):
    """No byte of the request left this process."""


class Http:
    def __init__(self, address, tls=None):
        self.address, self.tls, self.idle = address, tls, []

    async def request(self, method, path, body=None, token=None, timeout=5, traceparent=None, parse=json.loads):
        """The status and the JSON of the answer. Raises Unsent, or another OSError or EOFError if it may have arrived."""
        reader, writer = await self._connection()
        content = body or b""
        head = f"{method} {path} HTTP/1.1\r\nhost: gavel\r\ncontent-length: {len(content)}\r\n"
        head += f"authorization: Bearer {token}\r\n" if token else ""
        head += f"traceparent: {traceparent}\r\n" if traceparent else ""
        writer.write(head.encode() + b"\r\n" + content)
        try:
            async with asyncio.timeout(timeout):
                status, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
                headers = dict(line.split(": ", 1) for line in lines if line)
                has_body = status.split()[1] != "204"
                answer = await reader.readexactly(int(headers["content-length"])) if has_body else b"{}"
        except BaseException:
            writer.transport.abort()
            raise
        if len(self.idle) < MOST_IDLE and headers.get("connection") != "close":
            self.idle.append((reader, writer, time.time()))
        else:
            writer.transport.abort()
        return int(status.split()[1]), parse(answer)

    async def get(self, path, token=None, timeout=2, parse=json.loads):
        """The JSON of a successful answer, or None."""
        try:
            status, answer = await self.request("GET", path, token=token, timeout=timeout, parse=bytes)
        except (OSError, EOFError):
            return None
        # A stock shard's errors are plain text.
        return parse(answer) if status == 200 else None

    async def _connection(self):
        while self.idle:
            reader, writer, since = self.idle.pop()
            if time.time() - since < IDLE_S and not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.transport.abort()
        try:
            name = "replica.gavel.internal" if self.tls else None
            # Python 3.11's `wait_for` swallows a cancellation that comes as it connects, so a hang-up would not happen.
            async with asyncio.timeout(2):
                return await asyncio.open_connection(*self.address, ssl=self.tls, server_hostname=name)
        except OSError as error:
            raise Unsent from error
