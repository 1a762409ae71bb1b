"""Decides when a link pings, when it looks for another gateway, and where, as in docs/reference/protocol.

Nothing here does I/O. Times are in seconds, and infinite for what is not due at all.
"""

from dataclasses import dataclass, field
from enum import Enum, auto
from math import inf

from .. import _wire
from ..errors import Error, Unavailable
from ..v1 import exchange_pb2 as pb
from . import dials
from .endpoints import RANDOM, Endpoint, Endpoints
from .options import Options

_SLOWEST_PING = 1.0
"""The longest time between pings, for a client in a long wait or a gateway that is unavailable."""
_LONGEST_TIMEOUT = 2.0
"""The longest that a ping or a connection attempt has for its answer, unless the keepalive timeout is longer."""
_GIVE_UP_AFTER = 1.9
"""How long a caller waits for a frame before the stream is closed. Its error is due in 2 s."""
_PARTICIPANTS_GIVE_UP_AFTER = 30.0
"""The same for a worker, which may only be too busy to read. Its heartbeats may still be getting through."""
_PROVISIONAL_FOR = 0.75
"""The longest that a provisional notice puts off a search. The gateway may not live to take it back."""
_LONGEST_BACKLOG = 10.0
"""An outage's backlog makes a gateway late for about as long again. No more than this is allowed for."""
_MOST_PATIENCE = 96.0
"""The most time that a ping is given to follow a large frame over a thin link."""
_BLIND_PATIENCE = 1.75
_PROBE_EVERY = 0.5
"""Beyond that the stream is silent, and is kept only while its gateway welcomes new ones, opened this often."""
_PATIENCE_LASTS = 10.0
"""How long that time is still given after it was last needed."""
_MID_FRAME_PATIENCE = 0.75
"""A large frame fills a thin link's queue, so TCP may have to send a packet twice more."""
_LARGE_FRAME_BYTES = 64 << 10
_FIRST_BACKOFF = 0.05
_LONGEST_BACKOFF = 0.5
"""The range of the time between attempts, averaged over a round. It doubles with each round."""
_PARTICIPANTS_ROUND = 1.5
_CALLERS_ROUND = 3.0
"""Every address is tried this often, whatever a gateway asks: for a worker's lease, and for a caller's 5 s."""
_IDLE_BACKOFF = 2.0
"""The longest wait of a link that nobody is waiting for, so that thousands of idle clients let the others go first."""
_CROWD_BACKOFF_FACTOR = 100
"""In a crowd it is this many times the gateway's interval between pings, which makes 7.5 ms for each stream."""
_FIRST_STORM_BACKOFF = 8.0
_LONGEST_STORM_BACKOFF = 32.0
"""Its range once that link's attempts time out. Thousands that kept their pace would keep the network full."""
_LONGEST_SEARCH_SPACING = 8.0
_URGENT_ROUND = 0.9
"""A worker's first round in a shared search takes as long as it would among ten dark addresses."""
_UNWATCHED_ROUND = 1.5
"""In a shared search, the addresses that the others cannot reach are all tried this often."""
_NEWS_TAKES = 0.75
"""What is allowed for a shared search to find a gateway, out of the round that follows."""
_HEAD_STARTS = 9
"""The promises leave time for this many head starts in a round. In a longer one they are shorter."""
_BUSY_WAIT = 0.1
"""The least wait, and half the longest, before looking again for an address that is not busy."""
_STRAGGLER_TIMEOUT = 16.0
"""How long a straggler is kept. If attempts are only slow, ending every one in time would let none succeed."""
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
    """What the planner asks of the link. It may instead give an `Attempt` to begin, or a `Cancel`."""

    PING = auto()
    GIVE_UP = auto()
    """Close the current stream, which is silent."""


@dataclass
class _Stream:
    own: Endpoint
    gateway: str = ""
    unavailable: Error | None = None
    unavailable_since: float = 0.0
    stay_until: float = -inf
    """Until then, that is provisional."""
    backlog_until: float = -inf
    """Until then, the gateway may be late with the calls that were held during its outage."""
    search_spacing: float = 0.0
    """The mean time between attempts while its gateway's other streams are looking too, and otherwise zero."""
    watched: set[str] | None = None
    """The addresses that those can reach, once the gateway has said."""
    is_hurried: bool = False
    """Their search has ended, as it does when one of them has found a gateway."""
    young_until: float = -inf
    """A silence that begins before then may be the large frame that silenced the last stream, sent again."""
    is_mid_frame: bool = False
    """Its last frame said that a large one is getting through."""
    is_told_to_go: bool = False
    try_first: str = ""
    waiting_since: float = inf
    """When somebody first waited after the last frame. It outlasts the wait, so short deadlines hide no silence."""
    empty_frames: int = 0
    """How many in a row, with no call between them."""
    ping_sent_at: float = inf
    ping_interval: float = 0.0
    """How long that ping was put off."""
    smoothed_round_trip: float = 0.0
    probed_at: float = -inf
    alive_at: float = -inf
    """When its own address was last probed, and when that last answered."""
    owes_ping: bool = False
    """If what answered has been restarted, only another ping makes it reset this stream."""
    was_stalled: bool = False
    """As of the last poll."""

    def is_young(self) -> bool:
        return self.waiting_since < self.young_until


@dataclass(eq=False)
class Attempt:
    target: Endpoint
    since: float


@dataclass
class Cancel:
    attempt: Attempt


@dataclass
class _Search:
    """Rounds of overlapping attempts, as in RFC 8305, with one wait before each round."""

    stepped_at: float
    """When it began, or its latest attempt began or ended."""
    latest: Attempt | None = None
    """While that is open, it has a head start over the next."""
    round: list[Endpoint] = field(default_factory=list)
    """Those that this round has yet to try."""
    fraction: float = field(default_factory=RANDOM.random)
    """A wait lasts for this fraction of its range, which follows any change in the reason for the search."""
    timeouts: int = 0
    """How many attempts have run out of time."""
    unwatched_at: float = inf
    """When to try the next address that a shared search does not watch. Those attempts are no part of a round."""


def unreachable(address: str, why: str | None = "it does not answer") -> Unavailable:
    return Unavailable("no_quorum", f"cannot reach {address}: {why}; check that it is running")


def _doubled(first: float, times: int, most: float) -> float:
    """`first` doubled so many times, but not beyond `most`, unless it began there."""
    return max(min(first * (1 << min(times, _MOST_DOUBLINGS)), most), first)


class Planner:
    def __init__(self, options: Options) -> None:
        self.endpoints = Endpoints(options.endpoints, learns=not options.fixed_endpoints)
        self.has_met_silence = False
        """Which may have been a large frame, so those are now wanted in pieces."""
        self._attempts: list[Attempt] = []
        """Those that are open, oldest first."""
        self._straggler: Attempt | None = None
        """One that has run out of time and holds nothing up, but is still listened to."""
        self._attempts_made = 0
        """How many since the backoff was reset."""
        self._round_began_at = 0.0
        self._patience = 0.0
        self._patient_until = 0.0
        """The least time that a ping has for its answer, and until when. Only a thin link makes it more than zero."""
        self._stalled_gateways: set[str] = set()
        """Those that it has left in the middle of a frame, while that patience has lasted."""
        self._slack = 0.0
        """What is added to timeouts and backoffs, because the last frame came from a congested gateway."""
        self._ping_after = 0.0
        """The shortest wait before a ping that the last frame asked for. It grows with that gateway's streams."""
        self._keepalive_timeout = options.keepalive_timeout
        self._longest_timeout = max(_LONGEST_TIMEOUT, options.keepalive_timeout)
        self._now = 0.0
        self._need = Need.NOTHING
        self._has_calls_in_flight = False
        self._stream: _Stream | None = None
        self._address = ""
        self._opened_at = 0.0
        """The address of the current stream, or of the last, and when that opened."""
        self._search: _Search | None = None
        self._last_failure = "no gateway has answered yet; check the endpoints"

    def advance(self, now: float, need: Need, has_calls_in_flight: bool) -> None:
        """Comes before anything else, each time that the link wakes."""
        # A timer that fires late shows that this process was not running, so the answer may be waiting to be read.
        grace = self._keepalive_timeout / 8
        due = self._silent_at()
        if self._stream and self._now < due < now - grace:
            self._stream.ping_sent_at += now - due + grace
        self._now = now
        self._need = need
        self._has_calls_in_flight = has_calls_in_flight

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
            took = self._now - stream.ping_sent_at
            stream.smoothed_round_trip = (3 * stream.smoothed_round_trip + took) / 4
            if took > self._patience / 8:
                self._patient_until = self._now + _PATIENCE_LASTS
        stream.is_mid_frame = frame.is_mid_frame
        if frame.is_mid_frame or (stream.is_young() and frame.ByteSize() >= _LARGE_FRAME_BYTES):
            stream.young_until = self._now + _STABLE_AFTER
        stream.waiting_since = inf
        stream.ping_sent_at = inf
        self._ping_after = min(frame.ping_after_ms / 1000, _SLOWEST_PING)
        self._slack = min(2 * frame.frame_spacing_ms / 1000, _MOST_SLACK)
        is_long_wait = not frame.items and self._need is Need.ANSWERS
        stream.empty_frames = stream.empty_frames + 1 if is_long_wait else 0

        for notice in (reply for reply in frame.items if reply.id == 0):
            match notice.WhichOneof("body"):
                case "welcome":
                    stream.gateway = notice.welcome.gateway
                    if stream.unavailable:
                        stream.backlog_until = self._now + min(self._now - stream.unavailable_since, _LONGEST_BACKLOG)
                    stream.unavailable = None
                    self.endpoints.learn(notice.welcome.addresses)
                case "addresses":
                    self.endpoints.learn(notice.addresses.addresses)
                case "unavailable":
                    if stream.unavailable is None:
                        stream.unavailable_since = self._now
                    if not notice.unavailable.is_provisional:
                        stream.stay_until = self._now
                    elif stream.unavailable is None:
                        stream.stay_until = self._now + _PROVISIONAL_FOR
                    spacing = min(notice.unavailable.search_spacing_ms / 1000, _LONGEST_SEARCH_SPACING)
                    stream.is_hurried = bool(stream.unavailable and stream.search_spacing and not spacing)
                    if stream.is_hurried:
                        self._search, self._attempts_made = None, 0
                    stream.unavailable, stream.search_spacing = _wire.error(notice.unavailable.problem), spacing
                    is_watching = notice.unavailable.HasField("watched")
                    stream.watched = set(notice.unavailable.watched.addresses) if is_watching else None
                    self.endpoints.learn_if_ignorant(notice.unavailable.addresses)
                case "go_away":
                    stream.is_told_to_go = True
                    stream.try_first = notice.go_away.try_first

    def lose_stream(self, why: Error) -> None:
        self._stream = None
        self._last_failure = why.detail

    def take_greeting(self, attempt: Attempt, frame: pb.Replies) -> bool:
        """Takes the first frame of an attempt's stream. Returns whether to move to it, and then to `hear` it."""
        greeting = frame.items[0] if frame.items else pb.Reply()
        if greeting.HasField("problem"):
            self.fail_attempt(attempt, _wire.error(greeting.problem))
            return False
        self._end_attempt(attempt, None)
        unavailable = _wire.error(greeting.unavailable.problem) if greeting.HasField("unavailable") else None
        if self._stream and not self.is_silent():
            is_better = greeting.HasField("welcome") and greeting.welcome.gateway != self._stream.gateway
        elif self._stream and unavailable:
            # As an outage ends, the backlog makes gateways late, and all of them say that they are recovering.
            is_better = unavailable.code != "recovering"
        else:
            is_better = greeting.WhichOneof("body") in ("welcome", "unavailable")
        is_untried = greeting.HasField("welcome") and not self._has_stalled_at(greeting.welcome.gateway)
        if self._stream and (not self._wants_another_gateway() or (self._is_stalled() and not is_untried)):
            if attempt.target.address == self._address and unavailable is None:
                self._stream.alive_at, self._stream.owes_ping = self._now, True
            return False
        if not is_better:
            return False
        if self.is_silent():
            self._note_silence()
        # A gateway that cannot serve is only somewhere to wait, so the round goes on.
        if unavailable is None:
            self._search = None
        self._address = attempt.target.address
        self._opened_at = self._now
        self._stream = _Stream(
            attempt.target, unavailable=unavailable, unavailable_since=self._now, young_until=self._now + _STABLE_AFTER
        )
        self.endpoints.forget_refusals()
        return True

    def fail_attempt(self, attempt: Attempt, why: Error) -> None:
        """An attempt got no greeting. An error that is not retryable is that gateway's last word."""
        self._end_attempt(attempt, why)
        self._last_failure = (self.endpoints.any_refusal() or why).detail

    def close(self) -> None:
        for attempt in self._attempts:
            dials.end(attempt.target.address, attempt)

    def shares_search(self) -> bool:
        """Whether the gateway is owed a `Reached` for an attempt that is greeted now, or a `Moved`."""
        return bool(self._stream and self._stream.search_spacing and self._outage_spread() and not self.is_silent())

    def poll(self) -> Action | Attempt | Cancel | None:
        """The next thing to do. Call it until there is none."""
        if self._stream and self._need is not Need.NOTHING:
            self._stream.waiting_since = min(self._stream.waiting_since, self._now)
        self.has_met_silence |= self.is_silent()
        if self._stream:
            if self._stream.was_stalled and not self._is_stalled():
                # The gateways that it has been passing over will do now.
                self._search, self._attempts_made = None, 0
            self._stream.was_stalled = self._is_stalled()
        if self._now >= self._give_up_at():
            self._note_silence()
            self.lose_stream(unreachable(self._address))
            return Action.GIVE_UP
        if self._stream and self._now >= self._ping_at():
            if self._now > self._patient_until:
                self._patience = 0.0
                self._stalled_gateways.clear()
            self._stream.ping_sent_at = self._now
            self._stream.ping_interval = self._ping_interval(self._stream)
            return Action.PING
        if self._stream and self._stream.owes_ping:
            self._stream.owes_ping = False
            return Action.PING
        return self._tend_attempts()

    def wake_at(self) -> float:
        """When `poll` will next have something to do, if nothing happens meanwhile."""
        changes = (self._silent_at(), self._overdue_at(), self._stream.stay_until if self._stream else inf)
        steps = (
            self._ping_at(),
            self._give_up_at(),
            self._probe_at(),
            self._patience_ends_at() if self._is_stalled() else inf,
            self._attempt_expires_at(),
            self._straggler_expires_at(),
            self._next_attempt_at(),
            self._search.unwatched_at if self._search else inf,
        )
        return min(*steps, *(at for at in changes if at > self._now))

    def problem(self) -> Error | None:
        """Why calls cannot be sent now, if they cannot. An error that is not retryable is final."""
        if self._stream:
            return self._stream.unavailable
        return self.endpoints.general_refusal() or Unavailable("no_quorum", self._last_failure)

    def _wants_another_gateway(self) -> bool:
        stream = self._stream
        if stream is None:
            return True
        may_leave = stream.unavailable is not None and self._now >= stream.stay_until
        may_serve_elsewhere = may_leave and self.endpoints.may_lead_elsewhere(self._address)
        return stream.is_told_to_go or self.is_silent() or may_serve_elsewhere

    def _has_stalled_at(self, gateway: str) -> bool:
        """Moving to such a gateway would only begin the frame again, on a link that is no better."""
        return gateway in self._stalled_gateways or (self._stream is not None and self._stream.gateway == gateway)

    def _tend_attempts(self) -> Attempt | Cancel | None:
        if (late := self._straggler) and (
            self._now >= self._straggler_expires_at() or not self._wants_another_gateway()
        ):
            self._straggler = None
            return Cancel(late)
        if self._now >= self._attempt_expires_at():
            oldest = self._attempts[0]
            self.fail_attempt(oldest, unreachable(oldest.target.address))
            if self._search:
                self._search.timeouts += 1
                if not self._straggler and self._need is not Need.NOTHING:
                    self._straggler = oldest
                    return self._tend_attempts()
            return Cancel(oldest)
        if self._wants_another_gateway():
            return self._go_on_searching() or self._probe()
        self._search = None
        if self._attempts and self._probe_at() == inf:
            unwanted = self._attempts.pop()
            dials.end(unwanted.target.address, unwanted)
            return Cancel(unwanted)
        return self._probe()

    def _probe(self) -> Attempt | None:
        if self._stream is None or self._now < self._probe_at():
            return None
        self._stream.probed_at = self._now
        return self._connect(self._stream.own)

    def _connect(self, target: Endpoint) -> Attempt:
        self._attempts.append(Attempt(target, self._now))
        dials.begin(target.address, self._attempts[-1])
        return self._attempts[-1]

    def _go_on_searching(self) -> Attempt | None:
        if self._search is None:
            if self._now >= self._opened_at + _STABLE_AFTER:
                self._attempts_made = 0
            self.endpoints.start_search(self._address, self._stream.try_first if self._stream else "")
            self._search = _Search(self._now)
        if attempt := self._try_unwatched(self._search):
            return attempt
        return self._begin_attempt(self._search) if self._now >= self._next_attempt_at() else None

    def _try_unwatched(self, search: _Search) -> Attempt | None:
        """No news will come of an address that the others cannot reach, so whoever is waiting tries those in turn."""
        watched = self._stream.watched if self._stream else None
        unwatched = []
        if watched is not None and self._need is not Need.NOTHING and self.shares_search():
            unwatched = [known for known in self.endpoints.worth_trying(self._address) if known.address not in watched]
        if not unwatched:
            search.unwatched_at = inf
            return None
        gap = _UNWATCHED_ROUND / len(unwatched)
        wait = gap * RANDOM.random() if search.unwatched_at == inf else gap
        search.unwatched_at = min(search.unwatched_at, self._now + wait)
        if self._now < search.unwatched_at:
            return None
        search.unwatched_at = self._now + gap
        if (target := next((known for known in unwatched if not dials.is_busy(known.address)), None)) is None:
            return None
        self.endpoints.put_last(target)
        return self._connect(target)

    def _begin_attempt(self, search: _Search) -> Attempt | None:
        """Leaves busy addresses for last, and overlaps no attempt with one of them."""

        def first_free() -> int | None:
            return next((place for place, known in enumerate(search.round) if not dials.is_busy(known.address)), None)

        if not search.round or (self._now >= self._round_began_at + self._longest_round() and first_free() is None):
            search.round, self._round_began_at = self._round(), self._now
        if (place := first_free()) is None and self._attempts:
            search.stepped_at, search.latest = self._now + _BUSY_WAIT * (1 + RANDOM.random()), None
            return None
        attempt = self._connect(search.round.pop(place or 0))
        search.stepped_at, search.latest, search.fraction = self._now, attempt, RANDOM.random()
        self.endpoints.put_last(attempt.target)
        self._attempts_made += 1
        return attempt

    def _end_attempt(self, attempt: Attempt, failure: Error | None) -> None:
        if attempt is self._straggler:
            self._straggler = None
        else:
            self._attempts.remove(attempt)
            dials.end(attempt.target.address, attempt)
        self.endpoints.note(attempt.target, failure)
        if self._search and self._search.latest is attempt:
            self._search.stepped_at, self._search.latest = self._now, None

    def _round(self) -> list[Endpoint]:
        """A worker keeps a stream that is overdue, but that may be a dead one to a machine which is back."""
        return self.endpoints.round(self._address if self._stream and self._now < self._overdue_at() else None)

    def _attempt_expires_at(self) -> float:
        return self._attempts[0].since + self._longest_timeout if self._attempts else inf

    def _straggler_expires_at(self) -> float:
        return self._straggler.since + _STRAGGLER_TIMEOUT if self._straggler else inf

    def _longest_round(self) -> float:
        return _PARTICIPANTS_ROUND if self._need is Need.DELIVERIES else _CALLERS_ROUND

    def _next_attempt_at(self) -> float:
        if (search := self._search) is None:
            return inf
        alone_at = self._next_attempt_alone_at(search)
        if not (self._stream and self.shares_search()):
            return alone_at
        # A worker's lease leaves no time to wait for news, so its first round is only spread out.
        is_urgent = self._need is Need.DELIVERIES and not self._backoff()
        spacing = _URGENT_ROUND / len(self._round()) if is_urgent else self._stream.search_spacing
        if not self._attempts_made:
            turn_at = search.stepped_at + spacing * search.fraction
        elif is_urgent:
            turn_at = self._round_began_at + spacing * self._attempts_made
        else:
            turn_at = search.stepped_at + spacing * 2 * search.fraction
        # A gateway that has stopped answering will pass on no news.
        doubted_at = self._stream.ping_sent_at + _GIVE_UP_AFTER - _SLOWEST_PING + self._slack
        return min(max(doubted_at, alone_at), max(turn_at, self._head_start_ends_at(search)))

    def _head_start_ends_at(self, search: _Search) -> float:
        if not search.latest:
            return search.stepped_at
        share = self._keepalive_timeout * _HEAD_STARTS / max(len(self._round()) - 1, _HEAD_STARTS)
        return search.stepped_at + (share * 2 / 5 if self._need is Need.DELIVERIES else share + self._slack)

    def _next_attempt_alone_at(self, search: _Search) -> float:
        if self._need is Need.NOTHING:
            return inf if self._attempts else search.stepped_at + search.fraction * self._idle_backoff(search.timeouts)
        earliest, longest_round = self._head_start_ends_at(search), self._longest_round()
        if search.round:
            return earliest
        addresses = len(self._round())
        if backoff := self._backoff():
            period = min(backoff * addresses, longest_round)
            return max(earliest, self._round_began_at + period * (1 - search.fraction / 4))
        if self._need is Need.DELIVERIES:
            return earliest
        # The spread must leave time to reach the last address, if all the others are dark.
        spent = _NEWS_TAKES if self._stream and self._stream.is_hurried else 0
        room = longest_round - spent - self._keepalive_timeout * min(addresses - 1, _HEAD_STARTS)
        return max(earliest, search.stepped_at + search.fraction * min(self._outage_spread() or self._slack, room))

    def _outage_spread(self) -> float | None:
        """All the streams of an unavailable gateway are looking, and it knows how widely they must spread out."""
        if self._stream and self._stream.unavailable and not self._stream.is_told_to_go:
            return max(self._stream.unavailable.retry_after, _FIRST_BACKOFF)
        return None

    def _backoff(self) -> float:
        """The mean time between attempts, or zero until there have been enough for one round."""
        if not (rounds := self._attempts_made // len(self._round())):
            return 0
        return self._outage_spread() or self._slack + _doubled(_FIRST_BACKOFF, rounds - 1, _LONGEST_BACKOFF)

    def _idle_backoff(self, timeouts: int) -> float:
        """The longest wait before each attempt, when nobody is waiting."""
        if timeouts:
            return _doubled(_FIRST_STORM_BACKOFF, timeouts - 1, _LONGEST_STORM_BACKOFF)
        if spread := self._outage_spread():
            return _doubled(spread, self._attempts_made, 2 * spread)
        if self._stream is None and self._address:
            return min(max(_CROWD_BACKOFF_FACTOR * self._ping_after, _IDLE_BACKOFF), _LONGEST_STORM_BACKOFF)
        return 2 * self._backoff() or self._slack

    def _note_silence(self) -> None:
        """The current stream is being left for its silence.

        A large frame on a thin link can look the same, and would be sent again for ever.
        So the timeout backs off, as TCP's does.
        """
        if self._stream and self._stream.is_young() and self._stream.unavailable is None:
            if self._stream.is_mid_frame:
                self._stalled_gateways.add(self._stream.gateway)
            self._patience = min(max(4 * self._patience, self._keepalive_timeout * 3 / 2), _MOST_PATIENCE)
            self._patient_until = self._now + _PATIENCE_LASTS

    def _ping_interval(self, stream: _Stream) -> float:
        # A gateway that cannot serve will say when it can, and its network is best left to the replicas.
        doublings = _MOST_DOUBLINGS if stream.unavailable else stream.empty_frames
        return max(_doubled(self._keepalive_timeout / 2, doublings, _SLOWEST_PING), self._ping_after)

    def _ping_at(self) -> float:
        if self._stream is None or self._stream.ping_sent_at < inf:
            return inf
        return self._stream.waiting_since + self._ping_interval(self._stream)

    def _silent_at(self) -> float:
        """In an outage and just after it, a stream has until it is overdue: the other gateways are no better off."""
        if self._stream is None or self._stream.ping_sent_at == inf:
            return inf
        if self._stream.unavailable:
            return self._error_due_at()
        timeout = self._keepalive_timeout / 2 + self._slack + 2 * self._stream.smoothed_round_trip
        due_at = self._ping_due_at(self._stream, min(timeout, self._longest_timeout))
        return min(max(due_at, self._stream.backlog_until), self._error_due_at())

    def _ping_due_at(self, stream: _Stream, timeout: float) -> float:
        """When the ping has had this timeout for its answer, and any patience that needs no sign of life."""
        if stream.is_mid_frame:
            timeout = max(timeout, _MID_FRAME_PATIENCE)
        return stream.ping_sent_at + max(timeout, min(self._patience, _BLIND_PATIENCE))

    def _patience_ends_at(self) -> float:
        if self._stream is None:
            return inf
        return min(self._stream.ping_sent_at + self._patience, self._stream.alive_at + _BLIND_PATIENCE)

    def _is_stalled(self) -> bool:
        """Whether the stream is silent, but may yet get a large frame through."""
        return self._now < self._patience_ends_at() and self.is_silent()

    def _probe_at(self) -> float:
        if self._stream is None or self._patience <= _BLIND_PATIENCE or (self._search and not self._is_stalled()):
            return inf
        return max(self._stream.ping_sent_at + _PROBE_EVERY / 2, self._stream.probed_at + _PROBE_EVERY)

    def is_silent(self) -> bool:
        return self._now >= self._silent_at()

    def _give_up_at(self) -> float:
        if self._stream and self._need is Need.DELIVERIES:
            return max(self._overdue_at(), self._stream.ping_sent_at + _PARTICIPANTS_GIVE_UP_AFTER)
        return self._overdue_at()

    def _overdue_at(self) -> float:
        return max(self._error_due_at(), self._patience_ends_at())

    def _error_due_at(self) -> float:
        """A ping that was put off has that much less time, so that a call's error is no later."""
        if self._stream is None or self._stream.ping_sent_at == inf:
            return inf
        timeout = max(_GIVE_UP_AFTER, self._keepalive_timeout * 3 / 2)
        if self._stream.unavailable is None or self._has_calls_in_flight:
            timeout -= self._stream.ping_interval
        return self._ping_due_at(self._stream, timeout)
