"""Dials replicas until one welcomes a stream."""

import asyncio
import random
from collections import deque
from collections.abc import Callable

from .. import _thread, _wire
from ..credentials import Credentials
from ..errors import Denied, Error
from ..v1 import exchange_pb2 as pb
from .addresses import Choice
from .stream import Stream, unreachable

_DIAL_WITHIN = 4.0
_FIRST_PAUSE = 0.02
_LONGEST_PAUSE = 0.5
_LONGEST_HEAD_START = 2.0


def jitter(seconds: float) -> float:
    """About that long, so that crowds spread out."""
    return seconds * random.uniform(0.5, 1.5)


class Search:
    """Goes round the endpoints, and allows one more dial whenever one has failed, or has had its head start.

    That doubles, since slow dials are more often a crowd than several dead replicas. A rest takes back all that were
    allowed, and ends with one. `refused` is given the most telling refusal so far.
    """

    def __init__(
        self,
        choices: list[Choice],
        credentials: Credentials,
        hello: pb.Hello,
        head_start: float,
        found: Callable[[Stream], None],
        refused: Callable[[Error], None],
    ) -> None:
        self._credentials, self._hello, self._found, self._refused = credentials, hello, found, refused
        self.choices = choices
        self._heard: dict[str, Error] = {}
        self._is_over = False
        self._due = deque((place, _FIRST_PAUSE) for place in range(len(choices)))
        """Each with the pause that it will have if it fails."""
        self._allowed, self._head_start, self._is_resting = 0, head_start, False
        self._has_rested = False
        """The one dial that ends a rest has yet to start."""
        self._timer: asyncio.TimerHandle | None = None
        self._dials: dict[int, asyncio.Task[None]] = {}
        self._allow_another()

    def cancel(self) -> None:
        self._is_over = True
        for waiting in [self._timer, *self._dials.values()]:
            if waiting:
                waiting.cancel()

    def _set_timer(self, seconds: float, action: Callable[[], None]) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(seconds, action)

    def _note_slow_dial(self) -> None:
        self._head_start = min(2 * self._head_start, _LONGEST_HEAD_START)
        self._allow_another()

    def _end_rest(self) -> None:
        self._has_rested = True
        self._allow_another()

    def _allow_another(self) -> None:
        self._allowed, self._is_resting = self._allowed + 1, False
        self._start_dials()

    def _start_dials(self) -> None:
        while self._allowed and self._due and not self._is_over:
            place, pause = self._due.popleft()
            goes_with_next = self._goes_with_next(place)
            self._dials[place] = _thread.spawn(self._try(place, pause, goes_with_next))
            if not goes_with_next:
                self._allowed, self._has_rested = self._allowed - 1, False
                self._set_timer(self._head_start, self._note_slow_dial)

    def _goes_with_next(self, place: int) -> bool:
        """A spare gets no head start over a first choice. Nor, after a rest, does one that is probably still down."""
        heard = self._heard.get(self.choices[place].endpoint)
        if self._has_rested and heard and _is_unreachable(heard):
            return True
        return self.choices[place].is_spare and any(not after.is_spare for after in self.choices[place + 1 :])

    async def _try(self, place: int, pause: float, goes_with_next: bool) -> None:
        endpoint = self.choices[place].endpoint
        stream, is_kept = Stream(endpoint, self._credentials), False
        try:
            await asyncio.wait_for(stream.greet(self._hello), _DIAL_WITHIN)
            is_kept = not self._is_over
        except asyncio.TimeoutError:
            self._heard[endpoint] = unreachable(endpoint, "it does not answer")
        except Error as refusal:
            self._heard[endpoint] = refusal
        finally:
            if not is_kept:
                stream.close()
        if is_kept:
            return self._found(stream)
        if self._is_over:
            return
        if stream.pace:
            self._allowed, self._is_resting = 0, True
            self._set_timer(jitter(stream.pace), self._end_rest)
        elif not self._is_resting and not goes_with_next:
            self._allow_another()
        self._refused(self._most_telling())
        await asyncio.sleep(jitter(pause))
        self._due.append((place, min(2 * pause, _LONGEST_PAUSE)))
        self._start_dials()

    def _most_telling(self) -> Error:
        """A spare that could not be reached gives no hope."""
        accounts = [
            self._heard.get(endpoint) or unreachable(endpoint, "it does not answer")
            for endpoint, is_spare in self.choices
            if not (is_spare and endpoint in self._heard and _is_unreachable(self._heard[endpoint]))
        ]
        # A token that most replicas refuse is bad, and must not be tried for as long as another is down.
        denials = [error for error in accounts if isinstance(error, Denied)]
        return denials[0] if 2 * len(denials) > len(accounts) else max(accounts, key=_how_telling)


def _is_unreachable(error: Error) -> bool:
    return error.detail.startswith("cannot reach")


def _how_telling(error: Error) -> tuple[bool, bool]:
    """Hope beats a refusal for good, and a replica's own account says more than a failure to reach one."""
    return _wire.is_retryable(error), not _is_unreachable(error)
