"""The Exchange stream to one gateway, in version 2: calls, and the messages of a shard or worker."""

import asyncio
import itertools
import time

from .grpc import Call

GREETING, PARTICIPANT = 0, 1
# The event loop holds its tasks only weakly.
_reading = set()


class Exchange:
    """Its `listener` hears each reply that is not a call's, and `on_change` is told of each frame, each call and the end."""

    def __init__(self, call):
        self.call = call
        self.listener = self.on_change = None
        self.ids = itertools.count(PARTICIPANT + 1)
        self.waiting, self.queued = {}, []
        self.greeted = asyncio.Event()
        # What the gateway last said of itself. Exactly one of the first two is set on a stream that is open.
        self.welcome = self.unavailable = self.go_away_at = None
        self.gateway = self.try_first = self.refusal = self.problem = None
        self.heard_at = time.time()
        self.last_frame_was_empty = self.ended = False
        self.ping_after_s = self.slack_s = self.frame_spacing_s = self.flushed_at = 0
        # Only the crowd's streams heed congestion. The others stand for clients that use no SDK.
        self.spaces_frames = False
        self.may_send = True
        reading = asyncio.create_task(self._read())
        _reading.add(reading)
        reading.add_done_callback(_reading.discard)

    @classmethod
    async def open(cls, address, tls=None, token=None, timeout=1, on_refusal=None, **hello):
        """A stream whose Hello has had a Welcome or an Unavailable, or None."""
        stream = None
        try:
            async with asyncio.timeout(timeout):
                stream = cls(await Call.dial(address, "Exchange", "Requests", "Replies", tls, token))
                stream.tell({"hello": {"protocol_version": 2} | hello}, GREETING)
                await stream.greeted.wait()
        except BaseException as error:
            if stream:
                stream.close()
            if not isinstance(error, OSError | EOFError):
                raise
        if stream and stream.refusal and on_refusal:
            on_refusal(stream.problem)
        return stream if stream and not stream.ended else None

    @property
    def has_calls(self):
        return any(not waiter.done() for waiter in self.waiting.values())

    def tell(self, body, id_=PARTICIPANT):
        if not self.may_send:
            return
        if not self.queued:
            wait_s = self.flushed_at + self.frame_spacing_s - time.time() if self.spaces_frames else 0
            asyncio.get_running_loop().call_later(wait_s, self._flush)
        self.queued.append({"id": id_} | body)

    def ping(self):
        self.call.send({})

    async def ask(self, body, id_=None):
        if self.ended or not self.may_send:
            raise EOFError
        id_ = next(self.ids) if id_ is None else id_
        self.waiting[id_] = asyncio.get_running_loop().create_future()
        self.tell(body, id_)
        self._changed("call")
        try:
            reply = await self.waiting[id_]
        finally:
            del self.waiting[id_]
        if reply is None:
            raise EOFError
        return reply

    def stop_sending(self):
        self.may_send = False
        for item in self.queued:
            self._answer(self.waiting.get(item["id"]), None)
        self.queued = []

    def abandon_calls(self):
        for waiter in self.waiting.values():
            self._answer(waiter, None)

    def close(self):
        self.ended = True
        self.call.close()

    def _changed(self, what):
        if self.on_change:
            self.on_change(what)

    def _flush(self):
        items, self.queued, self.flushed_at = self.queued, [], time.time()
        for first in range(0, len(items), 1000):
            self.call.send({"items": items[first : first + 1000]})

    def _answer(self, waiter, reply):
        if waiter and not waiter.done():
            waiter.set_result(reply)

    def _take_greeting(self, reply):
        if "welcome" in reply or "unavailable" in reply:
            self.welcome, self.unavailable = reply.get("welcome"), reply.get("unavailable")
        elif "go_away" in reply:
            self.go_away_at = self.go_away_at or self.heard_at
            self.try_first = reply["go_away"]["try_first"]
        elif "problem" in reply:
            self.refusal, self.problem = reply["problem"]["code"], reply["problem"]
            self.close()
        if self.welcome:
            self.gateway = self.welcome["gateway"]
        if self.welcome or self.unavailable or self.ended:
            self.greeted.set()

    def _take(self, frame):
        self.heard_at, self.last_frame_was_empty = time.time(), not frame["items"]
        self.ping_after_s = min(frame["ping_after_ms"] / 1000, 1)
        self.frame_spacing_s = min(frame["frame_spacing_ms"] / 1000, 1)
        self.slack_s = min(2 * self.frame_spacing_s, 1)
        for reply in frame["items"]:
            if reply["id"] == GREETING:
                self._take_greeting(reply)
            self._answer(self.waiting.get(reply["id"]), reply)
            if reply["id"] in (GREETING, PARTICIPANT) and self.listener:
                self.listener(self, reply)
        self._changed("frame")

    async def _read(self):
        try:
            while True:
                self._take(await self.call.receive())
        except (OSError, EOFError):
            self.close()
            self.greeted.set()
            self.abandon_calls()
            self._changed("end")
