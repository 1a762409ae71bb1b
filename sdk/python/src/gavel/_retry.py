"""When one call is sent again, and what its failure may be said to mean. Nothing here does I/O."""

import math
import random
import time

from . import _wire
from ._calls import Call
from .errors import Error, OutcomeUnknown

_FIRST_BACKOFF = 0.02
_LONGEST_BACKOFF = 1.0
_ANSWER_MARGIN = 0.25
"""The replica is asked to stop waiting this long before the deadline, so that the state so far arrives in time."""
_HOLD_FOR_EVERY_COPY = {"outcome_unknown", "key_reused", "key_expired", "too_large", "attempt_superseded"}


def wait_ms(left: float) -> int:
    """How long the replica may wait before it answers with the state so far, with so many seconds left."""
    return math.ceil(1000 * (left - min(_ANSWER_MARGIN, left / 2)))


class Retries:
    """Those of one call. Its methods return how long to pause, 0 to send the call now, or None if it has failed."""

    def __init__(self, deadline: float) -> None:
        self._deadline = deadline
        self._backoff = _FIRST_BACKOFF
        self._has_free_retry = True
        self._is_in_doubt = False
        self.was_overloaded = False
        """It has been refused as `overloaded`, so a later try has taken a token from the budget."""

    def after_error(self, error: Error) -> float | None:
        is_unknown = isinstance(error, OutcomeUnknown)
        self._is_in_doubt |= is_unknown
        self.was_overloaded |= error.code == "overloaded"
        if self._has_free_retry and is_unknown and not error.retry_after and time.monotonic() < self._deadline:
            # The first time that a stream is lost, the wait for the next one is backoff enough.
            self._has_free_retry = False
            return 0
        return self._pause(error) if _wire.is_retryable(error) and not error._holds_everywhere else None

    def after_backoff(self, error: Error) -> float | None:
        self._backoff = min(2 * self._backoff, _LONGEST_BACKOFF)
        has_waited_long = self._backoff == _LONGEST_BACKOFF
        if error.code == "overloaded" and not PROCESS_BUDGET.try_take(has_waited_long=has_waited_long):
            return self._pause(error)
        return 0 if time.monotonic() < self._deadline else None

    def _pause(self, error: Error) -> float | None:
        jitter = random.random()
        pause = max(self._backoff * (0.5 + jitter), error.retry_after * (1 + jitter / 2))
        # A try so close to the deadline would only turn a clear refusal into doubt.
        return pause if self._deadline - time.monotonic() >= pause + self._backoff / 2 else None

    def verdict(self, call: Call, last: Error) -> Error:
        """If an earlier try is in doubt, a refusal settles nothing unless it holds for every copy of the request."""
        is_read = call.is_read
        holds_for_every_copy = last.code in _HOLD_FOR_EVERY_COPY or (is_read and last.code == "not_found")
        if self._is_in_doubt and (not holds_for_every_copy or (last._ends_at_reopen and not is_read)):
            detail = f"an earlier try went unanswered, and the last got {last}; try again with the same key"
            return OutcomeUnknown("outcome_unknown", detail, call.key)
        error = type(last)(last.code, last.detail, call.key, last.retry_after)
        error._holds_everywhere = last._holds_everywhere
        return error


class _RetryBudget:
    """Keeps retries from sustaining an overload. It needs no lock, since only the SDK's own thread uses it.

    It is a token bucket, after gRPC's retry throttling: a retry after `overloaded` takes a token, and returns it if
    it succeeds.
    """

    CAPACITY = 64
    """The most retries that can be saved up, and what the budget starts with."""
    TOKENS_PER_SUCCESS = 0.25
    """What any success earns, and so how many retries may be refused for each."""
    TOKENS_PER_SECOND = 4
    """Added whatever happens. Without it, a process whose calls are all waiting would never have another success."""
    RESERVE = 8
    """What calls that have waited long must leave for newer ones, or those stuck on one full queue would take all."""

    def __init__(self) -> None:
        self._tokens: float = self.CAPACITY
        self._refilled_at = time.monotonic()

    def record_success(self, *, has_token: bool) -> None:
        self._tokens = min(self._tokens + self.TOKENS_PER_SUCCESS + has_token, self.CAPACITY)

    def try_take(self, *, has_waited_long: bool) -> bool:
        """Takes a token for one retry, if there is one."""
        now = time.monotonic()
        self._tokens = min(self._tokens + (now - self._refilled_at) * self.TOKENS_PER_SECOND, self.CAPACITY)
        self._refilled_at = now
        reserve = self.RESERVE if has_waited_long else 0
        if self._tokens < reserve + 1:
            return False
        self._tokens -= 1
        return True


PROCESS_BUDGET = _RetryBudget()
