"""An Exchange stream that takes turns, can be moved, and can be told to wait, as docs/protocol.md asks."""

import asyncio
import time

from .exchange import Exchange

MOST_GRANTED_S = 2


class PacedExchange(Exchange):
    """It is `usable` from a Welcome to the next Leave. Its owner hears each frame, and None at its end."""

    def __init__(self, call, hello, listener, on_frame):
        super().__init__(call, listener)
        self.on_frame = on_frame
        self.pace_s = self.patience_s = self.leave_at = 0
        self.hold = self.leave = None
        self.usable = self.crowded = self.firm = self.barred = self.given_up = False
        self.welcomes = 0
        # From a Welcome until it is told to wait, what it brings counts.
        self.welcomed, self.owed_since = False, time.time()
        self.reading.add_done_callback(lambda _: on_frame(self, None))
        call.send({"items": [{"id": 0, "hello": hello}]})

    @property
    def refused(self):
        return self.barred or "problem" in (self.leave or {})

    @property
    def stalled(self):
        return self.leave["stalled"] if self.leave and not self.reading.done() else []

    async def ask(self, body, id_=None):
        if self.given_up:
            raise EOFError
        if not self.waiting:
            self.owed_since = time.time()
        return await super().ask(body, id_)

    def tell(self, body, *id_):
        if not self.given_up:
            super().tell(body, *id_)

    def give_up(self):
        """Fails the calls in flight, and goes on reading."""
        self.usable, self.given_up, self.queued = False, True, []
        for waiter in self.waiting.values():
            self._answer(waiter, None)

    def _flush(self):
        if self.queued and not self.hold:
            super()._flush()
            if self.pace_s:
                self.hold = asyncio.get_running_loop().call_later(self.pace_s, self._release)

    def _release(self):
        if self.hold:
            self.hold.cancel()
            self.hold = None
            self._flush()

    def _take(self, frame):
        self.heard_at, self.crowded, self.firm = time.time(), frame["crowded"], frame["firm_pace"]
        self.pace_s, self.patience_s = (min(frame[name] / 1000, MOST_GRANTED_S) for name in ("pace_ms", "patience_ms"))
        for reply in frame["items"]:
            if "leave" in reply:
                self.leave, self.leave_at, self.usable = reply["leave"], self.heard_at, False
                if self.refused:
                    self.give_up()
                self.welcomed = self.welcomed and not self.stalled
            elif self.welcomed:
                super()._take({"items": [reply]})
            elif "welcome" in reply:
                self.leave, self.welcomed, self.usable, self.given_up = None, True, True, False
                self.welcomes += 1
            elif "problem" in reply and reply["id"] == 0:
                self.barred = True
        self.on_frame(self, frame)
        if not self.firm:
            self._release()
