"""One process of the crowd, and its stream: "Silence" and "Leaving" in docs/protocol.md."""

import asyncio
import contextlib
import math
import random
import time
from weakref import WeakKeyDictionary

from ..plan import FOUNDERS
from ..wire.grpc import Call
from ..wire.paced import PacedExchange
from .search import Search

HEARTBEAT_S, LINGER_S, MOVE_S = 0.8, 30, 0.3
PATIENCE_S, MOST_DOUBLINGS, HALVE_AFTER_S, FORGET_AFTER_S = 0.25, 3, 4, 2
GIVE_UP_S, CROWDED_GIVE_UP_S = 0.5, 3


class Member:
    def __init__(self, crowd, worker):
        self.crowd, self.site, self.worker = crowd, crowd.site, worker
        self.round = random.sample(FOUNDERS, len(FOUNDERS))
        self.replica = self.stream = self.search = None
        self.found, self.news = asyncio.Event(), asyncio.Event()
        self.hello = {"protocol_version": 1, "movable": True}
        self.doublings = self.silent_at = 0
        # When each stream heard each Leave of its present wait.
        self.leaves_at = WeakKeyDictionary()

    async def run(self):
        await asyncio.sleep(random.uniform(0, 2))
        try:
            found = None
            while True:
                self.replica, self.stream = found or await self._find()
                self._stop_searching()
                why, found = await self._use(self.stream)
                self.crowd.count(self.replica, why)
                if self.stream.usable and why == "sent_away":
                    # It was told to wait and welcomed again, in frames that came together.
                    self.note_wait(self.replica, self.stream, "welcomed")
                else:
                    self._give_up(self.stream, why)
        finally:
            self._stop_searching()
            if self.stream:
                self.stream.close()

    def dial(self, replica):
        self.crowd.count(replica, "dials")
        self._go_last(replica)
        connecting = asyncio.create_task(self._connect(replica))
        connecting.add_done_callback(lambda _: self.news.set())
        return connecting

    def note_wait(self, replica, stream, how):
        if leaves_at := self.leaves_at.pop(stream, None):
            self.site.note("wait", replica=replica, leaves_at=leaves_at, how=how)

    async def _connect(self, replica):
        token = self.site.token("worker" if self.worker else "client")
        try:
            call = await Call.dial(
                self.site.address(replica), "Exchange", "Requests", "Replies", self.crowd.client.tls, token
            )
        except OSError:
            return None
        listener = self.worker and self.worker.hear
        return PacedExchange(call, self.hello, listener, lambda stream, frame: self._hear(replica, stream, frame))

    def _hear(self, replica, stream, frame):
        if self.search or not stream.usable:
            self.news.set()
        if not frame:
            return
        counts = self.crowd.count(replica, "frames")
        counts["crowded"] += frame["crowded"]
        counts["firm"] += frame["firm_pace"]
        if frame["pace_ms"]:
            counts["paced_workers" if self.worker else "paced_clients"] += 1
            counts["pace_ms"] = max(counts["pace_ms"], frame["pace_ms"])
        for reply in frame["items"]:
            if "welcome" in reply:
                self.hello.setdefault("cluster", reply["welcome"]["cluster"])
            elif stalled := reply.get("leave", {}).get("stalled"):
                self.leaves_at.setdefault(stream, []).append(time.time())
                facts = {"problem": "problem" in reply["leave"], "ends_frame": reply is frame["items"][-1]}
                names = [self.crowd.replica_at.get(address, address) for address in stalled]
                self.site.note("stalled", replica=replica, stalled=names, **facts)

    def _go_last(self, replica):
        self.round.sort(key=lambda each: each == replica)

    async def _news_or(self, moment):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None if moment == math.inf else moment - time.time()):
                await self.news.wait()
        self.news.clear()

    def _doublings(self):
        return max(0, self.doublings - int((time.time() - self.silent_at) / HALVE_AFTER_S))

    def _own_patience_s(self):
        return PATIENCE_S * 2 ** self._doublings()

    def _start_searching(self):
        if not self.search:
            self._go_last(self.replica)
            granted_s, crowded = (self.stream.patience_s, self.stream.crowded) if self.stream else (0, False)
            self.search = Search(self, max(self._own_patience_s(), granted_s), crowded)

    def _stop_searching(self):
        if self.search:
            self.search.close()
        self.search = None

    async def _find(self):
        self._start_searching()
        began = time.time()
        while not (found := self.search.step()):
            await self._news_or(self.search.due)
        self.site.note("search", began=began, replica=found[0])
        return found

    def _patience_ends(self, stream, now):
        """While nothing is owed, the soonest that it could."""
        since = stream.heard_at if self.worker else max(stream.heard_at, stream.owed_since) if stream.waiting else now
        granted_s = stream.patience_s if since - stream.heard_at < FORGET_AFTER_S else 0
        return since + max(self._own_patience_s(), granted_s)

    async def _use(self, stream):
        """Why the stream is to be given up, and what has been found in its place, if anything."""
        self.found.set()
        if self.worker:
            self.worker.adopt(stream)
        beat_at, welcomes = 0 if self.worker else math.inf, stream.welcomes
        while stream.usable:
            if stream.welcomes > welcomes:
                return "sent_away", (self.replica, stream)
            now = time.time()
            if now >= beat_at:
                beat_at = now + HEARTBEAT_S
                self.worker.tick()
            if self.search and stream.heard_at > self.silent_at:
                self._stop_searching()
            if not self.search and now >= (due := self._patience_ends(stream, now)):
                self.crowd.count(self.replica, "silences")
                self._start_searching()
                self.doublings, self.silent_at = min(self._doublings() + 1, MOST_DOUBLINGS), now
            if self.search:
                end = self.silent_at + max(CROWDED_GIVE_UP_S if stream.crowded else GIVE_UP_S, 2 * stream.patience_s)
                if (found := self.search.step()) or now >= end:
                    return "silent", found
                due = min(end, self.search.due)
            await self._news_or(min(due, beat_at, now + PATIENCE_S))
        self.found.clear()
        if not stream.leave:
            return "broken", None
        deadline = time.time() + MOVE_S
        while not stream.refused and stream.waiting and time.time() < deadline:
            await asyncio.sleep(0.02)
        return "sent_away" if stream.refused else "moved", None

    def _give_up(self, stream, why):
        self.found.clear()
        stream.give_up()
        self._start_searching()
        if stream.firm and why in ("broken", "sent_away"):
            self.crowd.count(self.replica, "first_pauses")
            self.search.pause_first(stream.pace_s)
        if suggested := self.crowd.replica_at.get((stream.leave or {}).get("address")):
            self.round.sort(key=lambda replica: replica != suggested)
        if stream.stalled:
            self.search.wait_on(self.replica, stream)
        elif self.worker and why != "moved":
            asyncio.get_running_loop().call_later(LINGER_S, stream.close)
        else:
            stream.close()
