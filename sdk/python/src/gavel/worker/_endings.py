"""The ways in which a handler can end, and what is reported for each."""

import logging
from typing import Any

from .. import _calls, _log, _wire, errors
from .._calls import Call
from .._wire import clip
from ..model import Completion, TransactionSpec
from ._docket import Ending
from ._values import Suspects, check_none_is_dropped, check_work_is_done
from .attempt import Attempt, Finish, Handler, PermanentFailure, Snooze

STOPPING = "the worker was stopping"
_LONGEST_SNOOZE = 10 * 366 * 86_400
_MOST_MEMBERS_NAMED = 20

Outcome = Ending | Call
"""What a handler has come to: an ending with no dispatch yet, or the transaction that is to complete its job."""


def after_return(returned: list[object], handler: Handler, attempt: Attempt, *, is_awaited: bool = False) -> Outcome:
    """Takes a value that needs no more awaiting, and raises if it is no success. It may run the handler's code.

    The list holds the caller's only reference to the value, so that this can see what goes with it.
    """
    outcome, suspects = _judge(returned.pop(), handler, attempt, is_awaited)
    check_none_is_dropped(suspects)
    return outcome


def _judge(value: object, handler: Handler, attempt: Attempt, is_awaited: bool) -> tuple[Outcome, Suspects]:
    if issubclass(type(value), BaseException):
        raise value  # type: ignore[misc]
    if not issubclass(type(value), Finish):
        suspects = check_work_is_done(value, handler, attempt, is_awaited=is_awaited)
        if attempt._completing.begun and not attempt._completing.has_committed:
            raise RuntimeError(
                "the handler returned, but the transaction that was to complete its job has not committed"
            )
        return Ending(result=_wire.result(value)), suspects

    assert isinstance(value, Finish)
    suspects = check_work_is_done(value.result, handler, attempt, is_awaited=False)
    try:
        spec = TransactionSpec(
            value.parts,
            jobs=value.jobs,
            completes=Completion(attempt.key, attempt.token, value.result),
            vote_timeout=value.vote_timeout,
            traceparent=value.traceparent or attempt.traceparent,
        )
        return _calls.submit_transaction(spec, "decided"), suspects
    except (errors.Invalid, TypeError, ValueError, OverflowError, AttributeError, RecursionError) as error:
        raise unworkable(error) from error


def unworkable(refusal: Exception) -> PermanentFailure:
    return PermanentFailure(f"the handler ran, but its Finish can never work: {refusal}")


def after_error(error: BaseException, attempt: Attempt) -> Ending:
    """Within a group, one `PermanentFailure` decides. A snooze is free, so it must not hide a failure beside it."""
    members = _flatten(error)
    if all(isinstance(member, Snooze) for member in members):
        return _snooze(members)

    _log.log(logging.WARNING, "attempt %d of job %r failed", attempt.number, attempt.key, error=error)
    members.sort(key=lambda member: not isinstance(member, PermanentFailure))
    text = clip("; ".join(map(_wire.describe, members[:_MOST_MEMBERS_NAMED])))
    if isinstance(members[0], PermanentFailure):
        return Ending(permanent_error=text)
    return Ending(unknown=text) if attempt._completing.undecided else Ending(error=text)


def _flatten(error: BaseException) -> list[BaseException]:
    members: list[BaseException] = []
    stack: list[Any] = [error]
    while stack:
        # By name, so as to include the backport that anyio raises on Python 3.10.
        if any(base.__name__ == "BaseExceptionGroup" for base in type(stack[-1]).__mro__):
            stack += reversed(stack.pop().exceptions)
        else:
            members.append(stack.pop())
    return members


def _snooze(snoozes: list[BaseException]) -> Ending:
    longest = 0
    for snooze in snoozes:
        delay: Any = getattr(snooze, "delay", None)  # A subclass may not have set it.
        try:
            longest = max(longest, _wire.millis(min(_wire.in_seconds(delay), _LONGEST_SNOOZE)))
        except (TypeError, ValueError, OverflowError):
            return Ending(error=f"a snooze's delay must be a time, not {delay!a:.100}")
    return Ending(snooze_ms=longest)
