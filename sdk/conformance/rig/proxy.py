"""Stands between an SDK and the real replicas, records what passes, and lets a test meddle with it."""

import functools
import queue
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc

from gavel.v1 import exchange_pb2 as pb

from .waiting import until

_CHANNEL_OPTIONS = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]


class Stream:
    """One stream from the SDK, and the proxy's own to the replica."""

    def __init__(self, endpoint: str, replica: str) -> None:
        self.endpoint, self.replica = endpoint, replica
        self.opened_at = time.monotonic()
        self.requests: list[pb.Request] = []
        self.arrivals: list[tuple[float, int]] = []
        """When each frame of requests came, and how many it held."""
        self.replies: list[pb.Reply] = []
        self.is_cut = False
        self.flowing = threading.Event()
        """While it is clear, the replica's frames pile up and the SDK hears nothing of them."""
        self.flowing.set()
        self.frames: queue.SimpleQueue[pb.Replies | None] = queue.SimpleQueue()

    def inject(self, *replies: pb.Reply) -> None:
        self.frames.put(pb.Replies(items=replies))

    def cut(self) -> None:
        self.is_cut = True
        self.frames.put(None)
        self.flowing.set()


class Proxy:
    def __init__(self, replicas: list[str]) -> None:
        self.streams: list[Stream] = []
        self.on_request: Callable[[Stream, pb.Request], bool] = lambda stream, request: True
        """Says whether to pass a request on."""
        self.on_reply: Callable[[Stream, pb.Reply], list[pb.Reply]] = lambda stream, reply: [reply]
        """Says what to send in a reply's place."""
        self.patience_ms = 2000
        """Asked of the SDK in every frame. By default it is so much that a slow machine moves no stream."""
        self.pace_ms = 0
        """Also asked of the SDK in every frame."""
        self.is_crowded = False
        """What every frame says."""
        self.is_pace_firm = False
        """Also what every frame says."""
        self._servers = []
        self.replicas = replicas
        self.endpoints: list[str] = []
        for place in range(len(replicas)):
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
        return [getattr(r, kind) for stream in self.streams for r in stream.requests if r.WhichOneof("body") == kind]

    def received(self, kind: str) -> list[pb.Reply]:
        return [reply for stream in self.streams for reply in stream.replies if reply.WhichOneof("body") == kind]

    def until_stream_with(self, kind: str, *, other_than: Stream | None = None) -> Stream:
        """The newest stream on which a replica has sent a reply of this kind."""

        def streams() -> list[Stream]:
            later = self.streams[self.streams.index(other_than) + 1 :] if other_than else self.streams
            return [stream for stream in later if any(reply.WhichOneof("body") == kind for reply in stream.replies)]

        return until(f"a replica sends {kind}", streams)[-1]

    def _exchange(
        self, place: int, frames: Iterator[pb.Requests], context: grpc.ServicerContext
    ) -> Iterator[pb.Replies]:
        stream = Stream(self.endpoints[place], self.replicas[place])
        self.streams.append(stream)
        context.add_callback(stream.cut)
        with grpc.insecure_channel(stream.replica, _CHANNEL_OPTIONS) as channel:
            call = channel.stream_stream(
                "/gavel.v1.Gavel/Exchange", pb.Requests.SerializeToString, pb.Replies.FromString
            )(self._pass_requests(stream, frames))
            threading.Thread(target=self._pass_replies, args=(stream, call)).start()
            while (frame := stream.frames.get()) is not None:
                stream.flowing.wait()
                frame.patience_ms, frame.pace_ms, frame.crowded = self.patience_ms, self.pace_ms, self.is_crowded
                frame.firm_pace = self.is_pace_firm
                yield frame

    def _pass_requests(self, stream: Stream, frames: Iterator[pb.Requests]) -> Iterator[pb.Requests]:
        try:
            for frame in frames:
                stream.requests.extend(frame.items)
                stream.arrivals.append((time.monotonic(), len(frame.items)))
                yield pb.Requests(items=[request for request in frame.items if self.on_request(stream, request)])
        except grpc.RpcError:
            stream.cut()

    def _pass_replies(self, stream: Stream, frames: Iterator[pb.Replies]) -> None:
        try:
            for frame in frames:
                # Tests ask a stream to move for balance when they want to, and not when the cluster happens to.
                replies = [r for r in frame.items if not r.HasField("leave") or r.leave.HasField("problem")]
                stream.inject(*[each for reply in replies for each in self.on_reply(stream, reply)])
                stream.replies.extend(frame.items)
        except grpc.RpcError:
            pass
        finally:
            stream.cut()
