"""One Exchange call, on a connection of its own to one gateway."""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING, TypeAlias

from google.protobuf.message import DecodeError, Message

from .. import _grpc, _thread, _wire
from ..credentials import Credentials
from ..errors import Denied, Error
from ..v1 import exchange_pb2 as pb
from .planner import unreachable
from .resolver import target_of

if TYPE_CHECKING:
    import grpc  # `_grpc` says why it is imported only where it is used.

_FRAME_TARGET_BYTES = 256 << 10
_LARGEST_FRAME_BYTES = 2 * _wire.FRAME_BYTES
_WINDOW_BYTES = 4 << 20
_MAX_UNSENT_FRAMES = 4096
_LONGEST_FRAME_SPACING = 1.0
_CHECK_CAS_EVERY = 1.0
LARGEST_REQUEST = _wire.FRAME_BYTES - 2 * _FRAME_TARGET_BYTES
"""Leaves room in a frame for the items before it."""

_Call: TypeAlias = "grpc.aio.StreamStreamCall[Message, pb.Replies]"
Respond = Callable[[int, pb.Reply | None], None]
"""Takes a request's id and its reply, or None if the stream is closed first."""


def _connect(endpoint: str, target: str, ca: bytes | None) -> "grpc.aio.Channel":
    import grpc

    options: list[tuple[str, int | str]] = [
        ("grpc.max_receive_message_length", _LARGEST_FRAME_BYTES),
        ("grpc.enable_http_proxy", 0),
        # So that of a name's addresses, one that answers and cannot serve is not met every time.
        ("grpc.service_config", '{"loadBalancingConfig": [{"pick_first": {"shuffleAddressList": true}}]}'),
        # An idle stream is owed nothing, so only this shows that its machine has gone, and that it is learning nothing.
        ("grpc.keepalive_time_ms", 60_000),
        ("grpc.http2.max_pings_without_data", 0),
        # A gateway reads nothing while it owes HTTP/2 an acknowledgement, and that waits for the frame being written.
        # gRPC would ask for frames of megabytes, so a slow download would hold up a worker's heartbeats.
        ("grpc.http2.max_frame_size", 16 << 10),
        ("grpc.http2.bdp_probe", 0),
        ("grpc.http2.lookahead_bytes", _WINDOW_BYTES),
        # Or a new channel would inherit an old one's dead connection, and its backoff.
        ("grpc.use_local_subchannel_pool", 1),
    ]
    if ca is None:
        return grpc.aio.insecure_channel(target, [*options, ("grpc.default_authority", endpoint)])
    options.append(("grpc.ssl_target_name_override", _wire.TLS_NAME))
    return grpc.aio.secure_channel(target, grpc.ssl_channel_credentials(ca), options)


class _Frame:
    def __init__(self) -> None:
        self.message = pb.Requests()
        self.items = self.message.items
        self.size = 0
        self.is_full = False


class Stream:
    """Gives `on_news` each frame, and then why it ended, unless it is closed first."""

    def __init__(
        self,
        address: str,
        credentials: Credentials,
        hello: pb.Hello,
        on_news: Callable[["Stream", pb.Replies | Error], None],
    ) -> None:
        self.address = address
        self.calls: dict[int, Respond] = {}
        """Those in flight."""
        self._on_news = on_news
        self._frame_spacing = 0.0
        """How long a congested gateway wants between two frames of requests."""
        self._unsent: deque[_Frame] = deque()
        """All but the last are full."""
        self._owes_ping = False
        self._has_news = asyncio.Event()
        """Wakes the writer."""
        ca, token = credentials._read_files()
        self._connection: tuple[grpc.aio.Channel, _Call] | None = None
        self._tasks = [_thread.spawn(self._open(ca, token))]
        if ca:
            self._tasks.append(_thread.spawn(self._end_when_distrusted(credentials, ca)))
        self.send(pb.Request(hello=hello))

    def send(self, request: pb.Request | None) -> bool:
        """Returns whether there was room for the request. None stands for a ping."""
        if request is not None:
            return self.add(request.SerializeToString()) is not None
        self._owes_ping = True
        self._has_news.set()
        return True

    def add(self, encoded: bytes) -> pb.Request | None:
        """Puts a request in the next frame, if there is room. It can be changed there until the event loop moves on."""
        if not self._unsent or self._unsent[-1].is_full:
            if len(self._unsent) >= _MAX_UNSENT_FRAMES:
                return None
            self._unsent.append(_Frame())
            self._has_news.set()
        frame = self._unsent[-1]
        request = frame.items.add()
        frame.size += request.MergeFromString(encoded)
        if frame.size >= _FRAME_TARGET_BYTES or len(frame.items) >= _wire.FRAME_ITEMS:
            frame.is_full = True
            self._has_news.set()
        return request

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        if self._connection:
            channel, call = self._connection
            call.cancel()
            _thread.spawn(channel.close())
        for request_id, respond in self.calls.items():
            respond(request_id, None)
        self.calls.clear()

    def answer(self, reply: pb.Reply) -> None:
        if respond := self.calls.pop(request_id := reply.id, None):
            respond(request_id, reply)

    async def _open(self, ca: bytes | None, token: str | None) -> None:
        try:
            target = await target_of(self.address)
            with _grpc.starting():
                channel = _connect(self.address, target, ca)
            exchange = channel.stream_stream(
                "/gavel.v1.Gavel/Exchange", pb.Requests.SerializeToString, pb.Replies.FromString
            )
            call = exchange(metadata=[("authorization", f"Bearer {token}")] if token else None)
        except Exception as error:  # Whatever it is, the link must hear why this attempt has ended.
            self._on_news(self, unreachable(self.address, str(error)))
            return
        self._connection = channel, call
        self._tasks += _thread.spawn(self._write(call)), _thread.spawn(self._read(call))

    async def _end_when_distrusted(self, credentials: Credentials, ca: bytes) -> None:
        """A CA that leaves the file may be the one that vouched for the other end, and a thief would never hang up."""
        while credentials._still_trusts(ca):
            await asyncio.sleep(_CHECK_CAS_EVERY)
        self._on_news(self, unreachable(self.address, "a CA has left the CA file since this connection was made"))

    async def _read(self, call: _Call) -> None:
        import grpc

        ending: Error = unreachable(self.address, "it closed the stream")
        pieces = bytearray()
        try:
            while isinstance(frame := await call.read(), pb.Replies):
                pieces += frame.piece
                if len(pieces) > _LARGEST_FRAME_BYTES:
                    raise DecodeError("its frame is too large")
                if frame.piece and not frame.is_mid_frame:
                    frame, pieces = pb.Replies.FromString(bytes(pieces)), bytearray()
                self._frame_spacing = min(frame.frame_spacing_ms / 1000, _LONGEST_FRAME_SPACING)
                self._on_news(self, frame)
        except DecodeError as error:
            ending = unreachable(self.address, str(error))
        except grpc.aio.AioRpcError as error:
            ending = unreachable(self.address, error.details())
            if error.code() == grpc.StatusCode.UNAUTHENTICATED:
                ending = Denied("unauthenticated", error.details() or "")
        self._on_news(self, ending)

    async def _write(self, call: _Call) -> None:
        """Sends whatever has queued up as one frame, so batches grow with the load and cost nothing without it.

        Neither a ping nor a full frame waits for the spacing.
        """
        import grpc

        loop = asyncio.get_running_loop()
        spacing: asyncio.TimerHandle | None = None

        def end_spacing() -> None:
            nonlocal spacing
            spacing = None
            self._has_news.set()

        try:
            while True:
                if self._owes_ping:
                    self._owes_ping = False
                    await call.write(pb.Requests())
                elif self._unsent and (self._unsent[0].is_full or not spacing):
                    await call.write(self._unsent.popleft().message)
                    if spacing:
                        spacing.cancel()
                    spacing = loop.call_later(self._frame_spacing, end_spacing) if self._frame_spacing else None
                else:
                    self._has_news.clear()
                    await self._has_news.wait()
        except (grpc.aio.BaseError, asyncio.InvalidStateError):
            return  # The call has ended, which the reader sees.
