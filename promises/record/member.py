"""One process of the crowd, and its stream: "The stream" in docs/protocol.md. It does not learn addresses."""

import asyncio
import contextlib
import itertools
import math
import random
import time
from collections import Counter

from ..wire.exchange import GREETING, Exchange

HEARTBEAT_S, LINGER_S, LAST_ANSWERS_S = 0.8, 30, 1
PING_S, LONGEST_PING_S, KEEPALIVE_S, GIVE_UP_S = 0.125, 1, 0.25, 2
LONGEST_ATTEMPT_S, FIRST_BACKOFF_S, LONGEST_BACKOFF_S, IDLE_BACKOFF_S = 2, 0.05, 1, 2


class Member:
    def __init__(self, crowd, worker):
        self.crowd, self.site, self.worker = crowd, crowd.site, worker
        self.round = random.sample(crowd.endpoints, len(crowd.endpoints))
        self.endpoint = self.stream = self.search = self.timer = None
        self.serving, self.wanted = asyncio.Event(), asyncio.Event()
        self.held_calls, self.running = 0, False
        self.hello, self.failures, self.answer_s = {}, Counter(), 0
        self.attempts, self.opened_at, self.listed = 0, 0, []
        self.ping_s, self.round_trip_s = PING_S, 0
        self.slack_s = self.timeouts = 0
        self.waiting_since = self.unavailable_since = self.unserved_since = None
        self.pinged_at, self.silent_at = None, math.inf
        self.due = self.heartbeat_at = math.inf

    async def run(self):
        await asyncio.sleep(random.uniform(0, 2))
        try:
            self.running = True
            self._step()
            await asyncio.Future()
        finally:
            self.running = False
            for each in filter(None, [self.search, self.timer]):
                each.cancel()
            if self.stream:
                self._leave("stopped")

    async def serving_stream(self):
        """Holds a call until there has been a Welcome."""
        self.held_calls += 1
        try:
            if not self.serving.is_set():
                self.wanted.set()
                self._step()
            while not self.serving.is_set():
                await self.serving.wait()
        finally:
            self.held_calls -= 1
        return self.stream

    @property
    def _is_waiting(self):
        return bool(self.worker or self.held_calls or (self.stream and self.stream.has_calls))

    @property
    def _give_up_at(self):
        return (self.pinged_at or math.inf) + GIVE_UP_S - self.stream.ping_after_s

    def _on_timer(self):
        now = time.time()
        if self.due == self.silent_at and now - self.due > KEEPALIVE_S / 8:
            self.silent_at = now + KEEPALIVE_S / 8
        self.timer, self.due = None, math.inf
        self._step()

    def _on_change(self, what):
        if what == "call":
            self.ping_s = PING_S
        elif what == "frame":
            self._take_frame()
        self._step()

    def _take_frame(self):
        self.crowd.count(self.endpoint, "frames")
        self.waiting_since, self.slack_s = None, self.stream.slack_s
        is_idle = self.stream.last_frame_was_empty and not self.worker
        self.ping_s = min(2 * self.ping_s, LONGEST_PING_S) if is_idle else PING_S
        if self.pinged_at is not None:
            self.round_trip_s += (time.time() - self.pinged_at - self.round_trip_s) / 8
            self._end_ping()

    def _end_ping(self, cut_short=False):
        """A ping that the stream itself cut short says nothing, unless it was late already."""
        late = time.time() >= self._give_up_at
        if self.unavailable_since and (late or not cut_short):
            self.crowd.count(self.endpoint, "late_pings_in_waits" if late else "prompt_pings_in_waits")
        self.pinged_at, self.silent_at = None, math.inf

    def _hear(self, stream, reply):
        if self.worker:
            self.worker.hear(stream, reply)
        if stream is self.stream and reply["id"] == GREETING:
            self._note_greeting(reply)

    def _note_greeting(self, reply):
        if "welcome" in reply:
            self.hello.setdefault("cluster", reply["welcome"]["cluster"])
            self._end_wait("welcomed")
        elif "unavailable" in reply:
            self.unavailable_since = self.unavailable_since or time.time()
            self.site.note("unavailable", endpoint=self.endpoint, problem=reply["unavailable"].get("problem"))
        if listing := reply.get("welcome") or reply.get("addresses"):
            self.listed = listing["addresses"]
            self.crowd.note_addresses(self.endpoint, listing["addresses"])

    def _end_wait(self, how):
        if self.unavailable_since:
            self.site.note("wait", endpoint=self.endpoint, began=self.unavailable_since, how=how)
        self.unavailable_since = None

    def _step(self):
        """Does whatever is due, and sets the timer for what comes next."""
        if not self.running:
            return
        now = time.time()
        if self.stream and (self.stream.ended or now >= self._give_up_at):
            self._leave("broken" if self.stream.ended else "silent")
        self._set_serving(now)
        due = self._keep_alive(now) if self.stream else math.inf
        must_stay = self.stream and self.stream.unavailable and self.stream.unavailable["is_provisional"]
        must_look = not (self.serving.is_set() or must_stay) or self.stream.go_away_at or now >= self.silent_at
        if must_look and not self.search:
            self.search = asyncio.create_task(self._look())
        elif self.search and not must_look:
            self.search.cancel()
            self.search = None
        if due < self.due:
            if self.timer:
                self.timer.cancel()
            self.timer = asyncio.get_running_loop().call_later(due - now, self._on_timer)
            self.due = due

    def _set_serving(self, now):
        if self.stream and self.stream.welcome:
            self.serving.set()
            if self.unserved_since:
                self.site.note("search", began=self.unserved_since, endpoint=self.endpoint)
            self.unserved_since = None
        else:
            self.serving.clear()
            self.unserved_since = self.unserved_since or now

    def _keep_alive(self, now):
        """Sends the heartbeat and the ping that are due, and says when to look again."""
        if now >= self.heartbeat_at:
            self.heartbeat_at = now + HEARTBEAT_S
            if self.stream.welcome:
                self.worker.tick()
        if self._is_waiting:
            self.waiting_since = self.waiting_since or now
        if self.pinged_at is None:
            interval_s = LONGEST_PING_S if self.stream.unavailable else max(self.ping_s, self.stream.ping_after_s)
            ping_at = (self.waiting_since or math.inf) + interval_s
            if now < ping_at:
                return min(ping_at, self.heartbeat_at)
            self.stream.ping()
            self.crowd.count(self.endpoint, "pings")
            self.pinged_at, self.silent_at = now, now + KEEPALIVE_S / 2 + self.slack_s + 2 * self.round_trip_s
            if self.stream.unavailable:
                self.silent_at = math.inf
        return min(self.silent_at if now < self.silent_at else math.inf, self._give_up_at, self.heartbeat_at)

    def _is_listed(self, endpoint):
        return self.site.listen(endpoint) in self.listed

    def _backoff_limit_s(self):
        stream = self.stream
        if stream and stream.unavailable and not stream.go_away_at:
            retry_after_s = stream.unavailable.get("problem", {}).get("retry_after_ms", 0) / 1000
            spread_s = max(retry_after_s, FIRST_BACKOFF_S)
            return min(spread_s * 2 ** min(self.attempts, 8), 2 * spread_s)
        if self.attempts < len(self.round):
            return self.slack_s
        return self.slack_s + min(FIRST_BACKOFF_S * 2 ** min(self.attempts - len(self.round), 8), LONGEST_BACKOFF_S)

    async def _back_off(self):
        if self.endpoint and not self.stream and not self._is_waiting:
            self.wanted.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(random.uniform(0, IDLE_BACKOFF_S)):
                    await self.wanted.wait()
        else:
            await asyncio.sleep(random.uniform(0, self._backoff_limit_s()))

    async def _look(self):
        if time.time() - self.opened_at >= 1:
            self.attempts = 0
        self.timeouts = 0
        order = sorted(self.round, key=lambda e: (e == self.endpoint, self.failures[e] > 0, not self._is_listed(e)))
        if self.stream:
            order.sort(key=lambda e: self.site.listen(e) != self.stream.try_first)
        for endpoint in itertools.cycle(order):
            if endpoint == self.endpoint and self.stream and self._is_listed(endpoint):
                continue
            await self._back_off()
            self.attempts += 1
            if found := await self._connect(endpoint):
                if self._is_better(found):
                    self.search = None
                    return self._move(endpoint, found)
                found.close()

    async def _connect(self, endpoint):
        self.crowd.count(endpoint, "dials")
        shortest = max(KEEPALIVE_S, 3 * self.answer_s + 2 * self.slack_s)
        timeout = min(shortest * 2 ** min(max(self.failures[endpoint], self.timeouts - 1), 3), LONGEST_ATTEMPT_S)
        began, token = time.time(), self.site.token("worker" if self.worker else "client")
        address = self.site.address(endpoint)
        found = await Exchange.open(address, self.crowd.client.tls, token, timeout, **self.hello)
        if found:
            self.answer_s = time.time() - began
        elif time.time() - began >= timeout:
            self.timeouts += 1
        self.failures[endpoint] = 0 if found else self.failures[endpoint] + 1
        return found

    def _is_better(self, found):
        if not self.stream:
            return True
        if time.time() >= self.silent_at:
            return found.welcome or found.unavailable.get("problem", {}).get("code") != "recovering"
        return found.welcome and found.welcome["gateway"] != self.stream.gateway

    def _move(self, endpoint, found):
        if self.stream:
            self._leave("silent" if time.time() >= self.silent_at else "moved")
        self.endpoint, self.stream = endpoint, found
        self.opened_at, self.waiting_since = time.time(), None
        self.slack_s = found.slack_s
        found.spaces_frames = True
        found.listener, found.on_change = self._hear, self._on_change
        self._note_greeting({"welcome": found.welcome} if found.welcome else {"unavailable": found.unavailable})
        if self.worker:
            self.worker.adopt(found)
            self.heartbeat_at = time.time() + HEARTBEAT_S
        self._step()

    def _leave(self, why):
        self.crowd.count(self.endpoint, why)
        if self.pinged_at is not None:
            self._end_ping(cut_short=True)
        self._end_wait(why)
        stream, self.stream = self.stream, None
        stream.on_change = None
        stream.stop_sending()
        if why == "moved" and stream.has_calls:
            asyncio.get_running_loop().call_later(LAST_ANSWERS_S, stream.close)
            return
        stream.abandon_calls()
        if self.worker and why == "silent":
            asyncio.get_running_loop().call_later(LINGER_S, stream.close)
        else:
            stream.close()
