"""An Exchange stream that takes turns, and can be moved, as docs/protocol.md asks."""

import asyncio
import time

from .exchange import Exchange
from .grpc import Call

MOST_GRANTED_S, DIAL_S = 2, 4


class PacedExchange(Exchange):
    def __init__(self, call, listener, on_frame):
        super().__init__(call, listener)
        self.on_frame = on_frame
        self.pace_s = self.patience_s = 0
        self.hold = self.leave = None
        self.welcomed, self.owed_since = False, time.time()

    @classmethod
    async def dial(cls, address, tls, token, listener, on_frame):
        """A stream that has had its answer, and is closed unless that was a welcome. None if there was no answer."""
        stream = None
        try:
            async with asyncio.timeout(DIAL_S):
                stream = cls(
                    await Call.dial(address, "Exchange", "Requests", "Replies", tls, token), listener, on_frame
                )
                reply = await stream.ask({"hello": {"protocol_version": 1, "movable": True}}, id_=0)
                stream.welcomed = "welcome" in reply and stream.usable
                return stream
        except (OSError, EOFError):
            return None
        finally:
            if stream and not stream.welcomed:
                stream.close()

    async def ask(self, body, id_=None):
        if not self.waiting:
            self.owed_since = time.time()
        return await super().ask(body, id_)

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
        self.pace_s, self.patience_s = (min(frame[name] / 1000, MOST_GRANTED_S) for name in ("pace_ms", "patience_ms"))
        self.leave = next((reply["leave"] for reply in frame["items"] if "leave" in reply), self.leave)
        self.on_frame(self, frame)
        super()._take(frame)
        self._release()
