"""Decides when a link pings, when it looks for another gateway, and where, as docs/protocol.md describes.

Nothing here does I/O. Times are in seconds, and infinite for what is not due at all.
"""

from dataclasses import dataclass
from enum import Enum, auto
from math import inf

from .. import _wire
from ..errors import Error, Unavailable
from ..v1 import exchange_pb2 as pb
from .endpoints import RANDOM, Endpoint, Endpoints
from .options import Options

_SLOWEST_PING = 1.0
"""The longest time between pings, for a client in a long wait or a gateway that is unavailable."""
_LONGEST_TIMEOUT = 2.0
"""The longest that a ping or a connection attempt has for its answer, unless the keepalive timeout is longer."""
_FIRST_BACKOFF = 0.05
_LONGEST_BACKOFF = 1.0
"""The range of the limit on the random wait before an attempt (exponential backoff with full jitter)."""
_IDLE_BACKOFF = 2.0
"""That limit for a link that nobody is waiting for, so that thousands of idle clients let the others go first."""
_FIRST_STORM_BACKOFF = 8.0
_LONGEST_STORM_BACKOFF = 32.0
"""Its range once that link's attempts time out. Thousands that kept their pace would keep the network full."""
_MOST_SLACK = 1.0
_STABLE_AFTER = 1.0
"""How long a stream must last to reset the backoff, or gateways that drop each one would be called in a tight loop."""
_MOST_DOUBLINGS = 16


class Need(Enum):
    """What the link's users need of it."""

    NOTHING = auto()
    ANSWERS = auto()
    """A call is in flight, or is waiting for a gateway that serves."""
    DELIVERIES = auto()
    """It has a worker."""


class Action(Enum):
    """What the planner asks of the link. It may instead give an `Endpoint` to connect to."""

    PING = auto()
    CANCEL_ATTEMPT = auto()
    GIVE_UP = auto()
    """Close the current stream, which is silent."""


@dataclass
class _Stream:
    gateway: str = ""
    unavailable: Error | None = None
    is_told_to_stay: bool = False
    is_told_to_go: bool = False
    try_first: str = ""
    waiting_since: float = inf
    """When somebody first waited after the last frame. It outlasts the wait, so short deadlines hide no silence."""
    empty_frames: int = 0
    """How many in a row, with no call between them."""
    ping_after: float = 0.0
    """The shortest wait before a ping that the gateway has asked for."""
    ping_sent_at: float = inf
    smoothed_round_trip: float = 0.0


@dataclass
class _Backoff:
    since: float
    fraction: float
    """How much of the limit it waits for. The limit follows any change in the reason for the search."""


@dataclass
class _Attempt:
    since: float
    target: Endpoint
    timeout: float


def unreachable(address: str, why: str | None = "it does not answer") -> Unavailable:
    return Unavailable("no_quorum", f"cannot reach {address}: {why}; check that it is running")


def _doubled(first: float, times: int, most: float) -> float:
    """`first` doubled so many times, but not beyond `most`, unless it began there."""
    return max(min(first * (1 << min(times, _MOST_DOUBLINGS)), most), first)


class Planner:
    def __init__(self, options: Options) -> None:
        self.endpoints = Endpoints(options.endpoints, learns=not options.fixed_endpoints)
        self._attempts = 0
        """How many have been made since the backoff was reset."""
        self._timeouts = 0
        """How many attempts of this search have run out of time."""
        self._slack = 0.0
        """What is added to timeouts and backoffs, because the last frame came from a congested gateway."""
        self._keepalive_timeout = options.keepalive_timeout
        self._longest_timeout = max(_LONGEST_TIMEOUT, options.keepalive_timeout)
        self._now = 0.0
        self._need = Need.NOTHING
        self._stream: _Stream | None = None
        self._address = ""
        self._opened_at = 0.0
        """The address of the current stream, or of the last, and when that opened."""
        self._search: _Backoff | _Attempt | None = None
        self._greeting_time = 0.0
        """How long the last greeting took to come."""
        self._last_failure = "no gateway has answered yet; check the endpoints"

    def advance(self, now: float, need: Need) -> None:
        """Comes before anything else, each time that the link wakes."""
        # A timer that fires late shows that this process was not running, so the answer may be waiting to be read.
        grace = self._keepalive_timeout / 8
        due = self._silent_at()
        if self._stream and self._now < due < now - grace:
            self._stream.ping_sent_at += now - due + grace
        self._now = now
        self._need = need

    def is_relaxed(self) -> bool:
        """Whether a new call would bring the next ping forward, so that `note_call` is wanted."""
        return self._need is Need.NOTHING or (self._stream is not None and self._stream.empty_frames > 0)

    def note_call(self) -> None:
        if self._stream:
            self._stream.empty_frames = 0

    def hear(self, frame: pb.Replies) -> None:
        """Takes a frame from the current stream."""
        stream = self._stream
        assert stream
        if stream.ping_sent_at < inf:
            stream.smoothed_round_trip = (3 * stream.smoothed_round_trip + self._now - stream.ping_sent_at) / 4
        stream.waiting_since = inf
        stream.ping_sent_at = inf
        stream.ping_after = min(frame.ping_after_ms / 1000, _SLOWEST_PING)
        self._slack = min(2 * frame.frame_spacing_ms / 1000, _MOST_SLACK)
        is_long_wait = not frame.items and self._need is Need.ANSWERS
        stream.empty_frames = stream.empty_frames + 1 if is_long_wait else 0

        for notice in (reply for reply in frame.items if reply.id == 0):
            match notice.WhichOneof("body"):
                case "welcome":
                    stream.gateway = notice.welcome.gateway
                    stream.unavailable = None
                    self.endpoints.learn(notice.welcome.addresses)
                case "addresses":
                    self.endpoints.learn(notice.addresses.addresses)
                case "unavailable":
                    stream.unavailable = _wire.error(notice.unavailable.problem)
                    stream.is_told_to_stay = notice.unavailable.is_provisional
                case "go_away":
                    stream.is_told_to_go = True
                    stream.try_first = notice.go_away.try_first

    def lose_stream(self, why: Error) -> None:
        self._stream = None
        self._last_failure = why.detail

    def take_greeting(self, frame: pb.Replies) -> bool:
        """Takes the first frame of the attempt's stream. Returns whether to move to it, and then to `hear` it."""
        assert isinstance(self._search, _Attempt)
        self._greeting_time = self._now - self._search.since
        greeting = frame.items[0] if frame.items else pb.Reply()
        if greeting.HasField("problem"):
            self.fail_attempt(_wire.error(greeting.problem))
            return False
        self.endpoints.note(self._search.target, None)
        if self._stream and not self.is_silent():
            is_better = greeting.HasField("welcome") and greeting.welcome.gateway != self._stream.gateway
        elif self._stream and greeting.HasField("unavailable"):
            # As an outage ends, the backlog makes gateways late, and all of them say that they are recovering.
            is_better = _wire.error(greeting.unavailable.problem).code != "recovering"
        else:
            is_better = greeting.WhichOneof("body") in ("welcome", "unavailable")
        if not is_better:
            self._back_off()
            return False
        self._address = self._search.target.address
        self._opened_at = self._now
        self._stream = _Stream()
        self._search = None
        self.endpoints.forget_refusals()
        return True

    def fail_attempt(self, why: Error) -> None:
        """The attempt got no greeting. An error that is not retryable is that gateway's last word."""
        assert isinstance(self._search, _Attempt)
        self.endpoints.note(self._search.target, why)
        self._last_failure = why.detail
        self._back_off()

    def poll(self) -> Action | Endpoint | None:
        """The next thing to do. Call it until there is none."""
        if self._stream and self._need is not Need.NOTHING:
            self._stream.waiting_since = min(self._stream.waiting_since, self._now)
        if self._now >= self._give_up_at():
            self.lose_stream(unreachable(self._address))
            return Action.GIVE_UP
        if self._stream and self._now >= self._ping_at():
            self._stream.ping_sent_at = self._now
            return Action.PING
        if not self._wants_another_gateway():
            had_attempt = isinstance(self._search, _Attempt)
            self._search = None
            return Action.CANCEL_ATTEMPT if had_attempt else None
        if self._search is None:
            if self._now >= self._opened_at + _STABLE_AFTER:
                self._attempts = 0
            self._timeouts = 0
            self.endpoints.start_round(self._address, self._stream.try_first if self._stream else "")
            self._back_off()
        return self._take_step() if self._now >= self._next_step_at() else None

    def wake_at(self) -> float:
        """When `poll` will next have something to do, if nothing happens meanwhile."""
        silent_at = inf if self._now >= self._silent_at() else self._silent_at()
        return min(self._ping_at(), silent_at, self._give_up_at(), self._next_step_at())

    def problem(self) -> Error | None:
        """Why calls cannot be sent now, if they cannot. An error that is not retryable is final."""
        if self._stream:
            return self._stream.unavailable
        return self.endpoints.final_refusal() or Unavailable("no_quorum", self._last_failure)

    def _wants_another_gateway(self) -> bool:
        stream = self._stream
        if stream is None:
            return True
        may_leave = stream.unavailable is not None and not stream.is_told_to_stay
        may_serve_elsewhere = may_leave and self.endpoints.may_lead_elsewhere(self._address)
        return stream.is_told_to_go or self.is_silent() or may_serve_elsewhere

    def _take_step(self) -> Action | Endpoint:
        if isinstance(self._search, _Attempt):
            self._timeouts += 1
            if self._search.target.is_given:
                # The given addresses may all have been retired, and must not hold up the learned ones.
                self.endpoints.put_first(given=False)
            self.fail_attempt(unreachable(self._search.target.address))
            return Action.CANCEL_ATTEMPT
        target = self.endpoints.take_next(self._address if self._stream else None)
        shortest = min(max(3 * self._greeting_time + 2 * self._slack, self._keepalive_timeout), self._longest_timeout)
        # When attempts time out everywhere, the likely cause is a storm of them, and each that is given up is wasted.
        doublings = max(target.failures, self._timeouts - 1)
        self._attempts += 1
        self._search = _Attempt(self._now, target, _doubled(shortest, doublings, _LONGEST_TIMEOUT))
        return target

    def _back_off(self) -> None:
        self._search = _Backoff(self._now, RANDOM.random())

    def _backoff_limit(self) -> float:
        if self._need is Need.NOTHING and self._timeouts:
            return _doubled(_FIRST_STORM_BACKOFF, self._timeouts - 1, _LONGEST_STORM_BACKOFF)
        stream = self._stream
        if stream and stream.unavailable and not stream.is_told_to_go:
            # All of this gateway's streams are looking, and it knows how widely they must spread their attempts.
            spread = max(stream.unavailable.retry_after, _FIRST_BACKOFF)
            return _doubled(spread, self._attempts, 2 * spread)
        if stream is None and self._need is Need.NOTHING and self._address:
            return _IDLE_BACKOFF
        after_one_round = self._attempts - len(self.endpoints.addresses())
        return self._slack + (0 if after_one_round < 0 else _doubled(_FIRST_BACKOFF, after_one_round, _LONGEST_BACKOFF))

    def _next_step_at(self) -> float:
        if isinstance(self._search, _Attempt):
            return self._search.since + self._search.timeout
        return self._search.since + self._search.fraction * self._backoff_limit() if self._search else inf

    def _ping_at(self) -> float:
        if self._stream is None or self._stream.ping_sent_at < inf:
            return inf
        # A gateway that cannot serve will say when it can, and its network is best left to the replicas.
        doublings = _MOST_DOUBLINGS if self._stream.unavailable else self._stream.empty_frames
        interval = _doubled(self._keepalive_timeout / 2, doublings, _SLOWEST_PING)
        return self._stream.waiting_since + max(interval, self._stream.ping_after)

    def _silent_at(self) -> float:
        if self._stream is None:
            return inf
        timeout = self._keepalive_timeout / 2 + self._slack + 2 * self._stream.smoothed_round_trip
        return self._stream.ping_sent_at + min(timeout, self._longest_timeout)

    def is_silent(self) -> bool:
        """Never for a stream that is unavailable, which would gain nothing by moving to another like it."""
        return self._stream is not None and self._stream.unavailable is None and self._now >= self._silent_at()

    def _give_up_at(self) -> float:
        """A ping that was put off has that much less time, so that a call's error is no later."""
        return self._stream.ping_sent_at + self._longest_timeout - self._stream.ping_after if self._stream else inf
