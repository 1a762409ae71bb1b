"""The Exchange stream to one replica: calls, and the messages of a shard or worker."""

import asyncio
import itertools
import time

from .grpc import Call

PARTICIPANT = 1
# The event loop holds its tasks only weakly.
_reading = set()


class Exchange:
    def __init__(self, call, listener):
        self.call, self.listener = call, listener
        self.ids = itertools.count(PARTICIPANT + 1)
        self.waiting, self.queued = {}, []
        self.heard_at, self.usable = time.time(), True
        self.reading = asyncio.create_task(self._read())
        _reading.add(self.reading)
        self.reading.add_done_callback(_reading.discard)

    @classmethod
    async def open(cls, address, tls=None, token=None, listener=None, leader_only=False):
        """A stream that has been welcomed, or None. The listener hears the replies to PARTICIPANT."""
        stream = None
        try:
            async with asyncio.timeout(1):
                stream = cls(await Call.dial(address, "Exchange", "Requests", "Replies", tls, token), listener)
                reply = await stream.ask({"hello": {"protocol_version": 1, "leader_only": leader_only}}, id_=0)
                if "welcome" in reply and stream.usable:
                    return stream
        except (OSError, EOFError):
            pass
        if stream:
            stream.close()
        return None

    def tell(self, body, id_=PARTICIPANT):
        if not self.queued:
            asyncio.get_running_loop().call_soon(self._flush)
        self.queued.append({"id": id_} | body)

    async def ask(self, body, id_=None):
        if self.reading.done():
            raise EOFError
        id_ = next(self.ids) if id_ is None else id_
        self.waiting[id_] = asyncio.get_running_loop().create_future()
        self.tell(body, id_)
        try:
            reply = await self.waiting[id_]
        finally:
            del self.waiting[id_]
        if reply is None:
            raise EOFError
        return reply

    def close(self):
        self.usable = False
        self.call.close()

    def _flush(self):
        items, self.queued = self.queued, []
        for first in range(0, len(items), 1000):
            self.call.send({"items": items[first : first + 1000]})

    def _answer(self, waiter, reply):
        if waiter and not waiter.done():
            waiter.set_result(reply)

    def _take(self, frame):
        self.heard_at = time.time()
        for reply in frame["items"]:
            self._answer(self.waiting.get(reply["id"]), reply)
            if "leave" in reply:
                self.usable = False
                if not self.listener:
                    self.close()
            elif reply["id"] == PARTICIPANT and self.listener:
                self.listener(self, reply)

    async def _read(self):
        try:
            while True:
                self._take(await self.call.receive())
        except (OSError, EOFError):
            self.close()
            for waiter in self.waiting.values():
                self._answer(waiter, None)
