"""Stands between an SDK and real gateways, records what passes, and lets a test meddle with it."""

import functools
import queue
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc

from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types

from .waiting import until

_CHANNEL_OPTIONS = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]

GO_AWAY = pb.Reply(go_away=pb.GoAway(reason="says the proxy"))


def unavailable(retry_after_ms: int = 100, is_provisional: bool = False, search_spacing_ms: int = 0) -> pb.Reply:
    problem = types.Problem(code=types.CODE_RECOVERING, detail="says the proxy", retry_after_ms=retry_after_ms)
    notice = pb.Unavailable(problem=problem, is_provisional=is_provisional, search_spacing_ms=search_spacing_ms)
    return pb.Reply(unavailable=notice)


class Stream:
    """One stream from the SDK, and the proxy's own to the gateway."""

    def __init__(self, endpoint: str, gateway: str) -> None:
        self.endpoint = endpoint
        self.gateway = gateway
        self.opened_at = time.monotonic()
        self.requests: list[pb.Request] = []
        self.pings = 0
        self.pinged_at = 0.0
        self.request_frames = 0
        self.ping_after_ms = 0
        self.frame_spacing_ms = 0
        """What its frames ask of the SDK, whatever the gateway's did."""
        self.replies: list[pb.Reply] = []
        self._order = threading.RLock()
        self.is_cut = False
        self._cut_at = 0.0
        self._is_silent = False
        self.flowing = threading.Event()
        """While it is clear, the gateway's frames pile up and the SDK hears nothing of them."""
        self.flowing.set()
        self.frames: queue.SimpleQueue[pb.Replies | None] = queue.SimpleQueue()

    def sent(self, kind: str) -> list[Any]:
        """The bodies of its requests of one kind."""
        return [getattr(request, kind) for request in self.requests if request.WhichOneof("body") == kind]

    def inject(self, *replies: pb.Reply) -> None:
        frame = pb.Replies(items=replies, ping_after_ms=self.ping_after_ms, frame_spacing_ms=self.frame_spacing_ms)
        with self._order:
            if not self._is_silent:
                self.frames.put(frame)

    def pass_on(self, received: Iterable[pb.Reply], replies: list[pb.Reply]) -> None:
        """The record is made before the SDK can act on a reply, and what a test does on seeing it comes afterwards."""
        with self._order:
            self.replies.extend(received)
            # A frame that has been emptied may still be the answer to a ping.
            if replies or self.pings:
                self.inject(*replies)

    def go_silent_after(self, *replies: pb.Reply) -> None:
        self.inject(*replies)
        self._is_silent = True

    def until_cut(self) -> float:
        """Returns when that happened."""
        return until("the stream is closed", lambda: self._cut_at)

    def cut(self) -> None:
        self._cut_at = self._cut_at or time.monotonic()
        self.is_cut = True
        with self._order:
            self.frames.put(None)
        self.flowing.set()


class Proxy:
    def __init__(self, gateways: list[str]) -> None:
        self.streams: list[Stream] = []
        self.on_request: Callable[[Stream, pb.Request], bool] = lambda stream, request: True
        """Says whether to pass a request on."""
        self.on_reply: Callable[[Stream, pb.Reply], list[pb.Reply]] = lambda stream, reply: [reply]
        """Says what to send in a reply's place."""
        self._servers = []
        self.gateways = gateways
        self.endpoints: list[str] = []
        for place in range(len(gateways)):
            exchange = grpc.stream_stream_rpc_method_handler(
                functools.partial(self._exchange, place), pb.Requests.FromString, pb.Replies.SerializeToString
            )
            service = grpc.method_handlers_generic_handler("gavel.v1.Gavel", {"Exchange": exchange})
            server = grpc.server(ThreadPoolExecutor(64), [service], options=[("grpc.so_reuseport", 0)])
            self.endpoints.append(f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}")
            server.start()
            self._servers.append(server)

    def close(self) -> None:
        for server in self._servers:
            server.stop(None).wait()

    def sent(self, kind: str) -> list[Any]:
        """The bodies of all the requests of one kind."""
        return [body for stream in self.streams for body in stream.sent(kind)]

    def received(self, kind: str) -> list[pb.Reply]:
        return [reply for stream in self.streams for reply in stream.replies if reply.WhichOneof("body") == kind]

    def stream_that_read(self, key: str) -> Stream:
        """The newest stream on which a job of this key has been asked for."""
        return [stream for stream in self.streams if any(get.key == key for get in stream.sent("get_job"))][-1]

    def until_stream_with(self, kind: str, *, other_than: Stream | None = None) -> Stream:
        """The newest stream on which a gateway has sent a reply of this kind."""

        def streams() -> list[Stream]:
            later = self.streams[self.streams.index(other_than) + 1 :] if other_than else self.streams
            return [stream for stream in later if any(reply.WhichOneof("body") == kind for reply in stream.replies)]

        return until(f"a gateway sends {kind}", streams)[-1]

    def until_declared(self) -> Stream:
        """The stream on which a worker's claim with `ends_attempts` has been granted."""

        def is_granted(stream: Stream) -> bool:
            declared = {claim.claim.serial for claim in stream.sent("open_worker") if claim.ends_attempts}
            return any(reply.session_opened.serial in declared for reply in stream.replies)

        return until("the worker has declared", lambda: [*filter(is_granted, self.streams)])[-1]

    def _exchange(
        self, place: int, frames: Iterator[pb.Requests], context: grpc.ServicerContext
    ) -> Iterator[pb.Replies]:
        stream = Stream(self.endpoints[place], self.gateways[place])
        self.streams.append(stream)
        context.add_callback(stream.cut)
        with grpc.insecure_channel(stream.gateway, _CHANNEL_OPTIONS) as channel:
            call = channel.stream_stream(
                "/gavel.v1.Gavel/Exchange", pb.Requests.SerializeToString, pb.Replies.FromString
            )(self._pass_requests(stream, frames))
            threading.Thread(target=self._pass_replies, args=(stream, call)).start()
            while (frame := stream.frames.get()) is not None:
                stream.flowing.wait()
                yield frame

    def _pass_requests(self, stream: Stream, frames: Iterator[pb.Requests]) -> Iterator[pb.Requests]:
        try:
            for frame in frames:
                # Tests meddle with whole replies.
                for request in frame.items:
                    if request.hello.wants_pieces:
                        request.hello.wants_pieces = False
                stream.pings += not frame.items
                if not frame.items:
                    stream.pinged_at = time.monotonic()
                stream.request_frames += bool(frame.items)
                requests = [request for request in frame.items if self._takes(stream, request)]
                # A frame that has been emptied would be taken for a ping.
                if requests or not frame.items:
                    yield pb.Requests(items=requests)
        except grpc.RpcError:
            stream.cut()

    def _takes(self, stream: Stream, request: pb.Request) -> bool:
        on_request = self.on_request  # First, or a test that saw the request recorded could still change its fate.
        stream.requests.append(request)
        return on_request(stream, request)

    def _pass_replies(self, stream: Stream, frames: Iterator[pb.Replies]) -> None:
        try:
            for frame in frames:
                # Tests send a stream away when they want to, and not when a gateway happens to be slow.
                replies = [reply for reply in frame.items if not reply.HasField("go_away")]
                stream.pass_on(frame.items, [each for reply in replies for each in self.on_reply(stream, reply)])
        except grpc.RpcError:
            pass
        finally:
            stream.cut()
