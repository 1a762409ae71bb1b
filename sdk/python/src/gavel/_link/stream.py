"""One Exchange call, on a connection of its own to one replica."""

import asyncio
import contextlib

import grpc

from .. import _thread, _wire
from ..credentials import Credentials
from ..errors import Denied, Error, Unavailable
from ..v1 import exchange_pb2 as pb

_FRAME_TARGET_BYTES = 256 << 10
_MAX_UNSENT = 1 << 14
_SLOWEST_PACE = 2.0
LARGEST_REQUEST = _wire.FRAME_BYTES - 2 * _FRAME_TARGET_BYTES
"""Leaves room in a frame for the items before it."""


def _connect(endpoint: str, ca: bytes | None) -> grpc.aio.Channel:
    options: list[tuple[str, int | str]] = [
        ("grpc.max_receive_message_length", 2 * _wire.FRAME_BYTES),
        ("grpc.enable_http_proxy", 0),
        # An idle stream is owed nothing, so only this shows that its machine has gone, and that it is learning nothing.
        ("grpc.keepalive_time_ms", 60_000),
        ("grpc.http2.max_pings_without_data", 0),
        # Or a new channel would inherit an old one's dead connection, and its backoff.
        ("grpc.use_local_subchannel_pool", 1),
    ]
    if ca is None:
        return grpc.aio.insecure_channel(endpoint, options)
    options.append(("grpc.ssl_target_name_override", _wire.TLS_NAME))
    return grpc.aio.secure_channel(endpoint, grpc.ssl_channel_credentials(ca), options)


def unreachable(endpoint: str, why: str | None) -> Unavailable:
    return Unavailable("no_quorum", f"cannot reach {endpoint}: {why}; check that the replicas are running")


def is_unreachable(error: Error | None) -> bool:
    return error is not None and error.detail.startswith("cannot reach")


class Stream:
    def __init__(self, endpoint: str, credentials: Credentials, hello: pb.Hello) -> None:
        self.endpoint = endpoint
        self.welcome = pb.Welcome()
        self.greeting = pb.Replies()
        """The frame that the welcome came in."""
        self._pace = 0.0
        """What the last frame asked for."""
        self._heard = asyncio.Event()
        self._unsent: asyncio.Queue[pb.Request] = asyncio.Queue(_MAX_UNSENT)
        ca, token = credentials._read_files()
        self._channel = _connect(endpoint, ca)
        exchange = self._channel.stream_stream(
            "/gavel.v1.Gavel/Exchange", pb.Requests.SerializeToString, pb.Replies.FromString
        )
        self._call = exchange(metadata=[("authorization", f"Bearer {token}")] if token else None)
        self._writer = _thread.spawn(self._write())
        self.send(pb.Request(hello=hello))

    async def next_answer(self) -> pb.Leave | None:
        """For a stream that is new or has been told to wait. Returns None once the replica has welcomed it."""
        while True:
            frame, welcome = await self.read(), None
            for reply in frame.items:
                # Any other answers a call from before the stream began to wait.
                if reply.HasField("problem") and reply.id == 0:
                    raise _wire.error(reply.problem)
                if reply.leave.HasField("problem"):
                    return reply.leave
                if reply.HasField("welcome"):
                    welcome = reply.welcome
            if welcome:
                self.welcome, self.greeting = welcome, frame
                return None

    async def read(self) -> pb.Replies:
        try:
            frame = await self._call.read()
        except grpc.aio.AioRpcError as error:
            # A stream that has been welcomed is only lost: the token's file may hold a new one by now.
            if error.code() == grpc.StatusCode.UNAUTHENTICATED and not self.welcome.cluster:
                raise Denied("unauthenticated", error.details() or "") from None
            raise unreachable(self.endpoint, error.details()) from None
        if not isinstance(frame, pb.Replies):
            raise unreachable(self.endpoint, "it closed the stream")
        self._pace = min(frame.pace_ms / 1000, _SLOWEST_PACE)
        if not frame.firm_pace:
            self._heard.set()
        return frame

    def send(self, request: pb.Request) -> bool:
        """Returns whether there was room for the request."""
        if self._unsent.full():
            return False
        self._unsent.put_nowait(request)
        return True

    def close(self) -> None:
        """Cancels whoever is reading."""
        self._writer.cancel()
        self._call.cancel()
        _thread.spawn(self._channel.close())

    async def _write(self) -> None:
        """Sends whatever has queued up as one frame, so batches grow with the load and cost nothing without it."""
        while True:
            items = [await self._unsent.get()]
            size = items[0].ByteSize()
            while not self._unsent.empty() and size < _FRAME_TARGET_BYTES and len(items) < _wire.FRAME_ITEMS:
                items.append(self._unsent.get_nowait())
                size += items[-1].ByteSize()
            self._heard.clear()
            try:
                await self._call.write(pb.Requests(items=items))
            except (grpc.aio.BaseError, asyncio.InvalidStateError):
                return  # The call has ended, which the reader sees.
            # A replica whose network is full takes turns with it. What did not fit goes in the same turn.
            if self._pace and size < _FRAME_TARGET_BYTES and len(items) < _wire.FRAME_ITEMS:
                with contextlib.suppress(asyncio.TimeoutError):
                    await asyncio.wait_for(self._heard.wait(), self._pace)
