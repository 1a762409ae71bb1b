"""One process of the crowd, and its stream: docs/reference/protocol/stream.md.

It does not learn addresses. Its frames are small, so it opens no second stream to prolong its patience.
It stands for a process with one connection, so no address is ever busy. It has ten addresses at most.
"""

import asyncio
import math
import random
import time
from collections import defaultdict
from functools import partial

from ..check.admission import cause_of_refusal
from ..plan import LIMITED_CROWD
from ..wire.exchange import GREETING, Exchange

HEARTBEAT_S, LINGER_S, LAST_ANSWERS_S = 0.8, 30, 1
PING_S, LONGEST_PING_S, KEEPALIVE_S, GIVE_UP_S = 0.125, 1, 0.25, 1.9
PROVISIONAL_S, LATE_PING_S, LONGEST_BACKLOG_S = 0.75, 2, 10
FIRST_PATIENCE_S, LONGEST_PATIENCE_S, PATIENCE_LASTS_S = 1.5 * KEEPALIVE_S, 1.75, 10
ATTEMPT_S, FIRST_BACKOFF_S, LONGEST_BACKOFF_S, PARTICIPANTS_ROUND_S, LONGEST_ROUND_S = 2, 0.05, 0.5, 1.5, 3
LONGEST_SPACING_S, URGENT_ROUND_S, NEWS_TAKES_S = 8, 0.9, 0.75
DOUBTED_AFTER_S, UNWATCHED_ROUND_S, STRAGGLER_S = 0.9, 1.5, 16
IDLE_BACKOFF_S, TIMED_OUT_BACKOFF_S, LONGEST_IDLE_BACKOFF_S = 2, 8, 32


class Member:
    def __init__(self, crowd, worker):
        self.crowd, self.site, self.worker = crowd, crowd.site, worker
        self.round = random.sample(crowd.endpoints, len(crowd.endpoints))
        self.endpoint = self.stream = self.search = self.timer = None
        self.serving, self.wanted = asyncio.Event(), asyncio.Event()
        self.held_calls, self.running = 0, False
        self.hello, self.has_failed = {"shares_search": True}, defaultdict(bool)
        self.spacing_s, self.is_hurried = 0, False
        self.has_unwatched, self.straggler = asyncio.Event(), None
        self.attempts, self.opened_at, self.listed = 0, 0, []
        self.ping_s, self.round_trip_s = PING_S, 0
        self.slack_s = self.timeouts = self.round_began_at = self.offset = 0
        self.patience_s = self.patient_until = self.backlog_until = 0
        self.stays_until = None
        self.waiting_since = self.unavailable_since = self.unserved_since = None
        self.pinged_at, self.silent_at = None, math.inf
        self.due = self.heartbeat_at = math.inf
        self.meets_limit, self.refused_by = self.site.options.scenario == LIMITED_CROWD, set()
        self.first_dial_at, self.is_let_in, self.turned_away = None, False, asyncio.Event()

    async def run(self):
        await asyncio.sleep(random.uniform(0, 2))
        try:
            self.running = True
            self._step()
            await self.turned_away.wait()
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
            self.wanted.set()
            if not self.serving.is_set():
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
        if self.pinged_at is None:
            return math.inf
        since = self.pinged_at if self.stream.unavailable and not self.stream.has_calls else self.waiting_since
        return max(since + GIVE_UP_S, self.pinged_at + self._patience_s)

    @property
    def _close_at(self):
        """A participant may only have been too busy to read."""
        if self.worker and not self.stream.has_calls and self.pinged_at is not None:
            return self.pinged_at + LINGER_S
        return self._give_up_at

    @property
    def _is_silent(self):
        return time.time() >= min(self.silent_at, self._give_up_at)

    @property
    def _patience_s(self):
        return self.patience_s if time.time() < self.patient_until else 0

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
            took_s = time.time() - self.pinged_at
            self.round_trip_s += (took_s - self.round_trip_s) / 8
            if took_s > self._patience_s / 8 > 0:
                self.patient_until = time.time() + PATIENCE_LASTS_S
            self._end_ping()

    def _end_ping(self, cut_short=False):
        """A ping that the stream itself cut short says nothing, unless it was late already."""
        late = time.time() >= self.pinged_at + LATE_PING_S - self.stream.ping_after_s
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
            if self.meets_limit and not self.is_let_in:
                self._note_entry("ok")
                self.is_let_in = True
                self.crowd.callers.append(self)
            self.hello.setdefault("cluster", reply["welcome"]["cluster"])
            if self.unavailable_since:
                self.backlog_until = time.time() + min(time.time() - self.unavailable_since, LONGEST_BACKLOG_S)
            self._end_wait("welcomed")
            self.stays_until = None
        elif "unavailable" in reply:
            if not reply["unavailable"]["is_provisional"]:
                self.stays_until = 0
            elif self.stays_until is None:
                self.stays_until = time.time() + PROVISIONAL_S
            self.unavailable_since = self.unavailable_since or time.time()
            self.site.note("unavailable", endpoint=self.endpoint, problem=reply["unavailable"].get("problem"))
        elif "problem" in reply:
            self._on_refusal(self.endpoint, self.is_let_in, reply["problem"])
        if listing := reply.get("welcome") or reply.get("addresses"):
            self.listed = listing["addresses"]
            self.crowd.note_addresses(self.endpoint, listing["addresses"])

    def _note_entry(self, code):
        self.site.note("entry", code=code, began=self.first_dial_at, was_let_in=self.is_let_in)

    def _on_refusal(self, endpoint, was_let_in, problem):
        """A newcomer stops for good once all have refused it, or one for all. One may let it in while another has no room."""
        code = cause_of_refusal(problem["code"], problem["detail"])
        raced_its_welcome = code == "stream_limit" and self.is_let_in and not was_let_in
        if self.meets_limit and self.running and not raced_its_welcome:
            self.refused_by.add(endpoint)
            if self.is_let_in or code != "stream_limit":
                self._note_entry(code)
            elif problem["holds_everywhere"] or len(self.refused_by) == len(self.round):
                self._note_entry(code)
                self.running = False
                self.turned_away.set()

    def _end_wait(self, how):
        if self.unavailable_since:
            self.site.note("wait", endpoint=self.endpoint, began=self.unavailable_since, how=how)
        self.unavailable_since = None

    def _step(self):
        """Does whatever is due, and sets the timer for what comes next."""
        if not self.running:
            return
        now = time.time()
        if self.stream and (self.stream.ended or now >= self._close_at):
            self._leave("broken" if self.stream.ended else "silent")
        self._set_serving(now)
        due = self._keep_alive(now) if self.stream else math.inf
        must_stay = self.stream and self.stream.unavailable and now < (self.stays_until or 0)
        due = min(due, self.stays_until) if must_stay else due
        must_look = not (self.serving.is_set() or must_stay) or self.stream.go_away_at or self._is_silent
        self._follow_spacing()
        if self._unwatched():
            self.has_unwatched.set()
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

    def _follow_spacing(self):
        """A search begins again whenever its gateway changes the spacing."""
        asked_ms = self.stream.unavailable["search_spacing_ms"] if self._spread_s() and not self._is_silent else 0
        if (spacing_s := min(asked_ms / 1000, LONGEST_SPACING_S)) == self.spacing_s:
            return
        self.spacing_s, self.is_hurried = spacing_s, bool(self._spread_s() and not spacing_s)
        if self.search:
            self.search.cancel()
            self.search = None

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
            self.pinged_at = now
            self.silent_at = now + max(KEEPALIVE_S / 2 + self.slack_s + 2 * self.round_trip_s, self._patience_s)
            self.silent_at = math.inf if self.stream.unavailable else max(self.silent_at, self.backlog_until)
        coming = (at for at in (self.silent_at, self._give_up_at) if now < at)
        return min(self._close_at, self.heartbeat_at, *coming)

    def _is_listed(self, endpoint):
        return self.site.listen(endpoint) in self.listed

    def _spread_s(self):
        stream = self.stream
        if stream and stream.unavailable and not stream.go_away_at:
            return max(stream.unavailable.get("problem", {}).get("retry_after_ms", 0) / 1000, FIRST_BACKOFF_S)
        return 0

    def _backoff_s(self):
        doublings = min(max(self.attempts // len(self.round) - 1, 0), 8)
        return self._spread_s() or self.slack_s + min(FIRST_BACKOFF_S * 2**doublings, LONGEST_BACKOFF_S)

    def _wait_before_round_s(self):
        count, longest_s = len(self.round), PARTICIPANTS_ROUND_S if self.worker else LONGEST_ROUND_S
        if self.attempts >= count:
            period_s = min(self._backoff_s() * count, longest_s) * random.uniform(0.75, 1)
            return self.round_began_at + period_s - time.time()
        limit_s = min(
            self._spread_s() or self.slack_s, longest_s - NEWS_TAKES_S * self.is_hurried - KEEPALIVE_S * (count - 1)
        )
        return 0 if self.worker else random.uniform(0, limit_s)

    def _shared_wait_s(self):
        if self.worker and self.attempts < len(self.round):
            gap_s = URGENT_ROUND_S / len(self.round)
            return self.round_began_at + gap_s * (self.attempts + self.offset) - time.time()
        return random.uniform(0, self.spacing_s * (2 if self.attempts else 1))

    def _idle_limit_s(self):
        if self.timeouts:
            return min(TIMED_OUT_BACKOFF_S * 2 ** min(self.timeouts - 1, 8), LONGEST_IDLE_BACKOFF_S)
        if spread_s := self._spread_s():
            return spread_s * (2 if self.attempts else 1)
        if self.endpoint and not self.stream:
            return IDLE_BACKOFF_S
        return self.slack_s if self.attempts < len(self.round) else 2 * self._backoff_s()

    async def _until_wanted(self, *attempts, timeout=None):
        """Waits that long, or for that attempt, unless a call comes first."""
        self.wanted.clear()
        wanted = asyncio.create_task(self.wanted.wait())
        try:
            await asyncio.wait([wanted, *attempts], timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        finally:
            wanted.cancel()

    def _order(self, try_first):
        def rank(endpoint):
            is_first = self.site.listen(endpoint) == try_first
            return not is_first, endpoint == self.endpoint, self.has_failed[endpoint], not self._is_listed(endpoint)

        return sorted(self.round, key=rank)

    async def _look(self):
        """Goes on until `_step` cancels it, which closes the attempts that are open."""
        if time.time() - self.opened_at >= 1:
            self.attempts = 0
        self.offset = random.random()
        self.timeouts, try_first = 0, self.stream and self.stream.try_first
        async with asyncio.TaskGroup() as group:
            group.create_task(self._try_unwatched(group))
            while True:
                alone_at = time.time() + (self._wait_before_round_s() if self._is_waiting else 0)
                await asyncio.sleep(0 if self.spacing_s else alone_at - time.time())
                self.round_began_at = time.time()
                for endpoint in self._order(try_first):
                    has_stream = self.stream and time.time() < self._give_up_at
                    if not (endpoint == self.endpoint and has_stream and self._is_listed(endpoint)):
                        await self._take_turn(group, endpoint, alone_at)
                # An address that was passed over counts too, or the next round would be a first one again.
                self.attempts, try_first = max(self.attempts, len(self.round)), None

    def _unwatched(self):
        """Those that a shared search leaves to each caller, the one that was tried longest ago first."""
        watched = self.spacing_s and self._spread_s() and self._is_waiting and self.stream.unavailable.get("watched")
        if not watched:
            return []
        others = (each for each in self.round if not (each == self.endpoint and self._is_listed(each)))
        return [each for each in others if self.site.listen(each) not in watched["addresses"]]

    async def _try_unwatched(self, group):
        while True:
            await self.has_unwatched.wait()
            await asyncio.sleep(random.uniform(0, UNWATCHED_ROUND_S / max(len(self._unwatched()), 1)))
            while unwatched := self._unwatched():
                self._begin_attempt(group, unwatched[0])
                await asyncio.sleep(UNWATCHED_ROUND_S / len(unwatched))
            self.has_unwatched.clear()

    async def _until_shared_turn(self, alone_at):
        """A gateway that has stopped answering will pass on no news, so it then waits no longer than it would alone."""
        turn_at = time.time() + self._shared_wait_s()
        if not self._is_waiting:
            alone_at = time.time() + random.uniform(0, self._idle_limit_s())
        while True:
            doubted_at = (self.pinged_at or time.time()) + DOUBTED_AFTER_S + self.slack_s
            if (wait_s := min(turn_at, max(doubted_at, alone_at)) - time.time()) <= 0:
                return
            await asyncio.sleep(wait_s)

    async def _take_turn(self, group, endpoint, alone_at):
        if self.spacing_s:
            await self._until_shared_turn(alone_at)
        elif not self._is_waiting:
            await self._until_wanted(timeout=random.uniform(0, self._idle_limit_s()))
        self.attempts += 1
        head_start_ends = time.time() + (0.4 * KEEPALIVE_S if self.worker else KEEPALIVE_S + self.slack_s)
        attempt = self._begin_attempt(group, endpoint)
        if not self._is_waiting:
            await self._until_wanted(attempt)
        await asyncio.wait([attempt], timeout=max(0, head_start_ends - time.time()))

    def _begin_attempt(self, group, endpoint):
        self.round.remove(endpoint)
        self.round.append(endpoint)
        return group.create_task(self._attempt(endpoint))

    async def _attempt(self, endpoint):
        self.crowd.count(endpoint, "dials")
        found = await self._dial(endpoint)
        self.has_failed[endpoint] = not found
        if not found:
            return
        if self.running and self.search and self._is_better(found):
            return self._move(endpoint, found)
        if found.unavailable and self.spacing_s and self.stream:
            self.stream.tell({"reached": {"address": self.site.listen(endpoint)}}, GREETING)
        found.close()

    async def _dial(self, endpoint):
        address, token = self.site.address(endpoint), self.site.token("worker" if self.worker else "client")
        limit, self.first_dial_at = asyncio.timeout(None), self.first_dial_at or time.time()
        timer = asyncio.get_running_loop().call_later(ATTEMPT_S, self._run_out_of_time, endpoint, limit)
        try:
            async with limit:
                on_refusal = partial(self._on_refusal, endpoint, self.is_let_in)
                return await Exchange.open(address, self.crowd.client.tls, token, STRAGGLER_S, on_refusal, **self.hello)
        except TimeoutError:
            return None
        finally:
            timer.cancel()
            if self.straggler is limit:
                self.straggler = None

    def _run_out_of_time(self, endpoint, limit):
        self.has_failed[endpoint] = True
        self.timeouts += 1
        if self._is_waiting and not self.straggler:
            self.straggler = limit
        else:
            limit.reschedule(0)

    def _is_better(self, found):
        if not self.stream:
            return True
        if self._is_silent:
            return found.welcome or found.unavailable.get("problem", {}).get("code") != "recovering"
        return found.welcome and found.welcome["gateway"] != self.stream.gateway

    def _move(self, endpoint, found):
        if self.stream:
            self._leave("silent" if self._is_silent else "moved")
        self.endpoint, self.stream = endpoint, found
        self.opened_at, self.waiting_since, self.backlog_until = time.time(), None, 0
        # A provisional notice as a greeting puts nothing off.
        self.slack_s, self.stays_until = found.slack_s, 0
        found.spaces_frames = True
        found.listener, found.on_change = self._hear, self._on_change
        self._note_greeting({"welcome": found.welcome} if found.welcome else {"unavailable": found.unavailable})
        if self.worker:
            self.worker.adopt(found)
            self.heartbeat_at = time.time() + HEARTBEAT_S
        self._step()

    def _leave(self, why):
        self.crowd.count(self.endpoint, why)
        if why == "silent" and self.stream.heard_at < self.opened_at + 1:
            self.patience_s = min(4 * self._patience_s or FIRST_PATIENCE_S, LONGEST_PATIENCE_S)
            self.patient_until = time.time() + PATIENCE_LASTS_S
        if self.pinged_at is not None:
            self._end_ping(cut_short=True)
        self._end_wait(why)
        stream, self.stream = self.stream, None
        stream.on_change = None
        stream.stop_sending()
        if has_news := why == "moved" and self.spacing_s:
            stream.call.send({"items": [{"id": GREETING, "moved": {}}]})
        if why == "moved" and (stream.has_calls or has_news):
            asyncio.get_running_loop().call_later(LAST_ANSWERS_S, stream.close)
            return
        stream.abandon_calls()
        if self.worker and why == "silent":
            asyncio.get_running_loop().call_later(LINGER_S, stream.close)
        else:
            stream.close()
