"""The ways in which a handler can end, and what is reported for each."""

import logging
import traceback
from typing import Any

from .. import _calls, _log, _wire, errors
from .._calls import Call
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
        return Ending(result=_encode_result(value)), suspects

    assert isinstance(value, Finish)
    suspects = check_work_is_done(value.result, handler, attempt, is_awaited=False)
    try:
        spec = TransactionSpec(
            value.parts,
            jobs=value.jobs,
            completes=Completion(attempt.key, attempt.token, _encode_result(value.result)),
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
    text = clip("; ".join(map(_describe, members[:_MOST_MEMBERS_NAMED])))
    return Ending(permanent_error=text) if isinstance(members[0], PermanentFailure) else Ending(error=text)


def clip(text: str) -> str:
    """Fits any text into an ending."""
    return text.encode(errors="replace")[: _wire.ERROR_BYTES].decode(errors="ignore")


def _encode_result(result: object) -> bytes:
    """Never fails, since the job's work is done.

    In place of a result that cannot be kept it puts a note, which is not JSON, so that nothing takes it for the result.
    """
    try:
        encoded = _wire.payload(result)
    except Exception as error:
        why = clip(_describe(error))
    else:
        if len(encoded) <= _wire.RESULT_BYTES:
            return encoded
        why = f"it has {len(encoded)} bytes, and the limit is {_wire.RESULT_BYTES}"
    return f"gavel: result dropped: {why}".encode()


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


def _describe(error: BaseException) -> str:
    return "".join(traceback.format_exception_only(error)).strip()
