"""One gRPC call on an HTTP/2 connection of its own, from either end. Headers that arrive are not decoded."""

import asyncio
import struct

from . import proto

DATA, HEADERS, RESET, SETTINGS, PING, GOAWAY, WINDOW = 0, 1, 3, 4, 6, 7, 8
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
FIRST_WINDOW, INITIAL_WINDOW_SETTING = 65535, 4
# More than a run ever receives, so it is never topped up.
OUR_WINDOW = 1 << 30


def _literal(text):
    """An HPACK string, without Huffman coding."""
    size, head = len(text), bytearray()
    if size >= 127:
        head.append(127)
        size -= 127
        while size > 127:
            head.append(size & 127 | 128)
            size >>= 7
    return bytes(head) + bytes([size]) + text.encode()


class Call:
    def __init__(self, reader, writer, sends, receives):
        self.reader, self.writer, self.sends, self.receives = reader, writer, sends, receives
        self.credit = {0: FIRST_WINDOW, 1: FIRST_WINDOW}
        self.their_window = FIRST_WINDOW
        self.outbox, self.inbox = bytearray(), bytearray()
        self._frame(SETTINGS, 0, 0, struct.pack(">HI", INITIAL_WINDOW_SETTING, OUR_WINDOW))
        self._frame(WINDOW, 0, 0, struct.pack(">I", OUR_WINDOW))

    @classmethod
    async def dial(cls, address, method, sends, receives, tls=None, token=None):
        name = "replica.gavel.internal" if tls else None
        reader, writer = await asyncio.open_connection(*address, ssl=tls, server_hostname=name)
        writer.write(PREFACE)
        call = cls(reader, writer, sends, receives)
        headers = {":method": "POST", ":scheme": "https" if tls else "http", ":path": f"/gavel.v1.Gavel/{method}"}
        headers |= {":authority": "gavel", "te": "trailers"}
        call._headers(headers | ({"authorization": f"Bearer {token}"} if token else {}))
        return call

    @classmethod
    async def accept(cls, reader, writer, sends="Replies", receives="Requests"):
        """Plays the server's end of a stream."""
        await reader.readexactly(len(PREFACE))
        call = cls(reader, writer, sends, receives)
        while await call._read_frame() != HEADERS:
            pass
        call._headers({":status": "200"})
        return call

    def send(self, message):
        body = proto.encode(self.sends, message)
        self.outbox += struct.pack(">BI", 0, len(body)) + body
        self._flush()

    def finish(self):
        self._frame(DATA, 1, 1, b"")

    async def receive(self):
        """The next message. Raises EOFError or OSError once the call is over."""
        while len(self.inbox) < 5 or len(self.inbox) < (end := 5 + int.from_bytes(self.inbox[1:5], "big")):
            await self._read_frame()
        body = bytes(self.inbox[5:end])
        del self.inbox[:end]
        return proto.decode(self.receives, body)

    def close(self):
        self.writer.transport.abort()

    def _frame(self, kind, flags, stream, body):
        if not self.writer.is_closing():
            self.writer.write(len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body)

    def _headers(self, headers):
        pairs = (headers | {"content-type": "application/grpc"}).items()
        self._frame(HEADERS, 4, 1, b"".join(b"\0" + _literal(name) + _literal(value) for name, value in pairs))

    def _flush(self):
        while (size := min(len(self.outbox), 16384, *self.credit.values())) > 0:
            self._frame(DATA, 0, 1, bytes(self.outbox[:size]))
            del self.outbox[:size]
            self.credit = {stream: credit - size for stream, credit in self.credit.items()}

    async def _read_frame(self):
        head = await self.reader.readexactly(9)
        kind, flags, stream = struct.unpack(">BBI", head[3:])
        body = await self.reader.readexactly(int.from_bytes(head[:3], "big"))
        if kind == DATA:
            self.inbox += body
        elif kind == SETTINGS and not flags:
            window = dict(struct.iter_unpack(">HI", body)).get(INITIAL_WINDOW_SETTING, self.their_window)
            self.credit[1] += window - self.their_window
            self.their_window = window
            self._frame(SETTINGS, 1, 0, b"")
        elif kind == PING and not flags:
            self._frame(PING, 1, 0, body)
        elif kind == WINDOW and stream in self.credit:
            self.credit[stream] += int.from_bytes(body, "big")
        elif kind == RESET or (kind == HEADERS and flags & 1):
            raise EOFError("the call has ended")
        self._flush()
        return kind
