"""One process of the crowd, and its stream: "The stream" in docs/protocol.md. It does not learn addresses."""

import asyncio
import itertools
import math
import random
import time

from ..wire.exchange import GREETING, Exchange

HEARTBEAT_S, LINGER_S = 0.8, 30
PING_S, LONGEST_PING_S, KEEPALIVE_S, LONGEST_KEEPALIVE_S, GIVE_UP_S = 0.125, 1, 0.125, 2, 2
ATTEMPT_S, LONGEST_ATTEMPT_S, FIRST_BACKOFF_S, LONGEST_BACKOFF_S, IDLE_BACKOFF_S = 0.25, 2, 0.05, 1, 2


class Member:
    def __init__(self, crowd, worker):
        self.crowd, self.site, self.worker = crowd, crowd.site, worker
        self.round = random.sample(crowd.endpoints, len(crowd.endpoints))
        self.endpoint = self.stream = self.search = self.timer = None
        self.serving, self.held_calls, self.stopped = asyncio.Event(), 0, False
        self.hello, self.unanswered, self.answer_s = {}, set(), 0
        self.ping_s, self.round_trip_s = PING_S, 0
        self.waiting_since = self.unavailable_since = self.unserved_since = None
        # When the outstanding ping was sent, and the same without the time in which this process did not run.
        self.pinged_at = self.ping_counts_from = None
        self.due = self.heartbeat_at = math.inf

    async def run(self):
        await asyncio.sleep(random.uniform(0, 2))
        try:
            self._step()
            await asyncio.Future()
        finally:
            self.stopped = True
            for each in filter(None, [self.search, self.timer]):
                each.cancel()
            if self.stream:
                self._leave("stopped")

    async def serving_stream(self):
        """Holds a call until there has been a Welcome."""
        self.held_calls += 1
        try:
            while not self.serving.is_set():
                await self.serving.wait()
        finally:
            self.held_calls -= 1
        return self.stream

    @property
    def _is_waiting(self):
        return bool(self.worker or self.held_calls or (self.stream and self.stream.waiting))

    @property
    def _silent_at(self):
        if self.pinged_at is None:
            return math.inf
        return self.ping_counts_from + min(KEEPALIVE_S + 2 * self.round_trip_s, LONGEST_KEEPALIVE_S)

    def _on_timer(self):
        if self.pinged_at is not None:
            self.ping_counts_from += max(0, time.time() - self.due)
        self.timer, self.due = None, math.inf
        self._step()

    def _on_change(self, what):
        if what == "call":
            self.ping_s = PING_S
            if not self.worker and len(self.stream.waiting) == 1:
                self.waiting_since = None
        elif what == "frame":
            self.crowd.count(self.endpoint, "frames")
            if self.pinged_at is not None:
                self._take_pings_answer()
        self._step()

    def _take_pings_answer(self):
        took_s = max(0, time.time() - self.ping_counts_from)
        self.round_trip_s += (took_s - self.round_trip_s) / 8
        self._end_ping()
        if self.stream.last_frame_was_empty and not self.worker:
            self.ping_s = min(2 * self.ping_s, LONGEST_PING_S)

    def _end_ping(self, cut_short=False):
        """A ping that the stream itself cut short says nothing, unless it was late already."""
        late = time.time() - self.pinged_at > GIVE_UP_S
        if self.unavailable_since and (late or not cut_short):
            self.crowd.count(self.endpoint, "late_pings_in_waits" if late else "prompt_pings_in_waits")
        self.pinged_at = None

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
            self.crowd.note_addresses(self.endpoint, listing["addresses"])

    def _end_wait(self, how):
        if self.unavailable_since:
            self.site.note("wait", endpoint=self.endpoint, began=self.unavailable_since, how=how)
        self.unavailable_since = None

    def _step(self):
        """Does whatever is due, and sets the timer for what comes next."""
        if self.stopped:
            return
        now = time.time()
        if self.stream and (self.stream.ended or now >= self._silent_at + GIVE_UP_S):
            self._leave("broken" if self.stream.ended else "silent")
        self._set_serving(now)
        due = self._keep_alive(now) if self.stream else math.inf
        must_look = not self.serving.is_set() or self.stream.go_away_at or now >= self._silent_at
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
        self.waiting_since = (self.waiting_since or now) if self._is_waiting else None
        if self.pinged_at is None:
            if not self.waiting_since:
                return now + LONGEST_PING_S if self.stream.unavailable else math.inf
            interval_s = LONGEST_PING_S if self.stream.unavailable else self.ping_s
            ping_at = max(self.waiting_since, self.stream.heard_at) + interval_s
            if now < ping_at:
                return min(ping_at, self.heartbeat_at)
            self.stream.ping()
            self.crowd.count(self.endpoint, "pings")
            self.pinged_at = self.ping_counts_from = now
        return min(self._silent_at + (GIVE_UP_S if now >= self._silent_at else 0), self.heartbeat_at)

    def _candidates(self):
        others = [endpoint for endpoint in self.round if endpoint != self.endpoint]
        others.sort(key=lambda endpoint: endpoint in self.unanswered)
        listed = self.stream.addresses if self.stream else []
        is_gateways_own = len(listed) > 1 and self.site.listen(self.endpoint) in listed
        return others + ([self.endpoint] if self.endpoint and not is_gateways_own else [])

    def _backoff_limit_s(self, attempts, rounds, later_attempts):
        stream = self.stream
        if stream and stream.unavailable:
            return stream.unavailable.get("problem", {}).get("retry_after_ms", 0) / 1000 * 2 ** min(attempts, 3)
        if stream and stream.go_away_at and stream.go_away_at - stream.opened_at < 1:
            return LONGEST_BACKOFF_S
        if rounds:
            return min(FIRST_BACKOFF_S * 2 ** min(later_attempts, 8), LONGEST_BACKOFF_S)
        return IDLE_BACKOFF_S if self.endpoint and not (stream or attempts or self._is_waiting) else 0

    async def _look(self):
        attempts = later_attempts = 0
        for rounds in itertools.count():
            for endpoint in self._candidates():
                await asyncio.sleep(random.uniform(0, self._backoff_limit_s(attempts, rounds, later_attempts)))
                attempts += 1
                later_attempts += rounds > 0
                timeout = min(max(ATTEMPT_S, 3 * self.answer_s) * 2 ** min(rounds, 3), LONGEST_ATTEMPT_S)
                if not (found := await self._connect(endpoint, timeout)):
                    continue
                if self._is_better(found):
                    self.search = None
                    return self._move(endpoint, found)
                found.close()

    async def _connect(self, endpoint, timeout):
        self.crowd.count(endpoint, "dials")
        began, token = time.time(), self.site.token("worker" if self.worker else "client")
        found = await Exchange.open(self.site.address(endpoint), self.crowd.client.tls, token, timeout, **self.hello)
        if found:
            self.answer_s = time.time() - began
            self.unanswered.discard(endpoint)
        else:
            self.unanswered.add(endpoint)
        return found

    def _is_better(self, found):
        if not self.stream:
            return True
        if not found.welcome:
            return time.time() >= self._silent_at
        leaving = self.stream.go_away_at and self.stream.welcome
        return not leaving or leaving["gateway"] != found.welcome["gateway"]

    def _move(self, endpoint, found):
        if self.stream:
            self._leave("silent" if time.time() >= self._silent_at else "moved")
        self.endpoint, self.stream = endpoint, found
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
        stream.abandon_calls()
        if self.worker and why == "silent":
            asyncio.get_running_loop().call_later(LINGER_S, stream.close)
        else:
            stream.close()
