"""What a search knows of each endpoint, and so which to dial next."""

import random
import time
from collections.abc import Sequence
from dataclasses import dataclass

from .. import _wire
from ..errors import Denied, Error
from .addresses import Choice
from .stream import is_unreachable, unreachable

_FIRST_PAUSE = 0.02
_PAUSE_PER_ENDPOINT = 0.4
"""Pauses grow until the whole round takes this long for each endpoint."""
_LONGEST_PAUSE = 2.0
_EXTRA_PAUSE = 1.0
"""While a dial is waiting, its replica will probably be the first to know, so pauses are the longest and this more."""
_LONGEST_HOLD_UP = 4.0
"""No head start keeps an endpoint waiting for longer."""


def jitter(seconds: float) -> float:
    """About that long, so that crowds spread out."""
    return seconds * random.uniform(0.5, 1.5)


@dataclass
class Stop:
    endpoint: str
    is_spare: bool
    has_dial: bool = False
    holds_up_others: bool = False
    """Its dial was given a head start, and has not been answered."""
    stalled: Sequence[str] = ()
    """What its dial was last told, if that is waiting."""
    error: Error | None = None
    failed_at: float = 0.0
    pause: float = 0.0
    spread: float = 0.0
    """Stretches or shrinks the pause."""


class Round:
    def __init__(self, choices: list[Choice], first_pause: float) -> None:
        self.stops = [Stop(endpoint, is_spare) for endpoint, is_spare in choices]
        self._next = 0
        """The place after the one that was last dialled."""
        self._is_spare_ahead = False
        """Whether the last dial to be given a head start was to a spare."""
        self._begins_at = time.monotonic() + first_pause
        self._last_wait_ended_at = time.monotonic()
        """Those that were passed over until then have not been held up."""

    def due_times(self, is_clear: bool) -> dict[int, float]:
        """When each place may be dialled.

        Unless the way is clear of head starts, only a probe may be, or a first choice that is behind a spare,
        or one that has been held up for too long.
        """
        stalled = {address for stop in self.stops for address in stop.stalled}

        def due_at(stop: Stop) -> float:
            if not (is_clear or self._is_probe(stop) or (self._is_spare_ahead and not stop.is_spare)):
                return max(stop.failed_at, self._last_wait_ended_at) + _LONGEST_HOLD_UP
            if stalled and stop.error:
                return stop.failed_at + _LONGEST_PAUSE * stop.spread + _EXTRA_PAUSE
            return stop.failed_at + stop.pause * stop.spread

        return {
            place: max(due_at(stop), self._begins_at)
            for place, stop in enumerate(self.stops)
            if not stop.has_dial and stop.endpoint not in stalled
        }

    def take_due(self, is_clear: bool) -> Stop | None:
        """The next that is due, which now counts as being dialled."""
        due = [place for place, at in self.due_times(is_clear).items() if at <= time.monotonic()]
        if not due:
            return None
        place = min(due, key=lambda place: (place - self._next) % len(self.stops))
        stop, self._next = self.stops[place], place + 1
        # A spare gets no head start over a first choice.
        goes_with_next = stop.is_spare and any(not after.is_spare for after in self.stops[place + 1 :])
        stop.has_dial, stop.holds_up_others = True, not goes_with_next and not self._is_probe(stop)
        if stop.holds_up_others:
            self._is_spare_ahead = stop.is_spare
        return stop

    def note_refusal(self, stop: Stop, why: Error, stalled: Sequence[str]) -> bool:
        """Returns whether to keep the stream waiting.

        An address that is not its replica's own may lead to another replica next time.
        And each wait costs its replica reminders, so one that another speaks for in full is not kept.
        """
        stop.error, stop.holds_up_others = why, False
        is_covered = any(other is not stop and set(stalled) <= set(other.stalled) for other in self.stops)
        if stalled and stalled[0] == stop.endpoint and not is_covered:
            stop.has_dial, stop.stalled = True, stalled
            return True
        if stop.stalled:
            self._last_wait_ended_at = time.monotonic()
        stop.has_dial, stop.stalled, stop.failed_at, stop.spread = False, (), time.monotonic(), jitter(1)
        stop.pause = min(max(2 * stop.pause, _FIRST_PAUSE), len(self.stops) * _PAUSE_PER_ENDPOINT, _LONGEST_PAUSE)
        return False

    def most_telling(self) -> Error:
        """A spare that could not be reached gives no hope."""
        accounts = [
            stop.error or unreachable(stop.endpoint, "it does not answer")
            for stop in self.stops
            if not (stop.is_spare and is_unreachable(stop.error))
        ]
        # A token that most replicas refuse is bad, and must not be tried for as long as another is down.
        denials = [error for error in accounts if isinstance(error, Denied)]
        return denials[0] if 2 * len(denials) > len(accounts) else max(accounts, key=_how_telling)

    def _is_probe(self, stop: Stop) -> bool:
        """Long pauses leave no time for the head starts of those that are probably still down."""
        return is_unreachable(stop.error) and any(other.stalled for other in self.stops)


def _how_telling(error: Error) -> tuple[bool, bool]:
    """Hope beats a refusal for good, and a replica's own account says more than a failure to reach one."""
    return _wire.is_retryable(error), not is_unreachable(error)
