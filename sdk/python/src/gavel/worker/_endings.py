"""The ways in which a handler can end, and what is reported for each."""

import traceback
from typing import Any

from .. import _wire
from ._docket import Ending
from .attempt import PermanentFailure, Snooze

STOPPING = "the worker was stopping"
_LONGEST_SNOOZE = 10 * 366 * 86_400


class NotStarted(Exception):
    """The handler was never called."""


class Undecided(Exception):
    """The transaction that would finish the job may yet commit."""


def encode_result(result: object) -> bytes:
    """Never fails, since the job's work is done.

    In place of a result that cannot be kept it puts a note, which is not JSON, so that nothing takes it for the result.
    """
    try:
        encoded = _wire.payload(result)
    except Exception as error:
        why = _describe(error)
    else:
        if len(encoded) <= _wire.RESULT_BYTES:
            return encoded
        why = f"it has {len(encoded)} bytes, and the limit is {_wire.RESULT_BYTES}"
    return f"gavel: result dropped: {why}".encode()


def after_error(dispatch: int, error: BaseException) -> Ending:
    match error:
        case Snooze():
            delay: Any = getattr(error, "delay", None)  # A subclass may not have set it.
            try:
                return Ending(dispatch=dispatch, snooze_ms=_wire.millis(min(_wire.in_seconds(delay), _LONGEST_SNOOZE)))
            except (TypeError, ValueError, OverflowError):
                return Ending(dispatch=dispatch, error=f"a snooze's delay must be a time, not {delay!a:.100}")
        case PermanentFailure():
            return Ending(dispatch=dispatch, permanent_error=_describe(error))
        case NotStarted():
            return Ending(dispatch=dispatch, not_started=str(error))
        case Undecided():
            return Ending(dispatch=dispatch, unknown=str(error))
    return Ending(dispatch=dispatch, error=_describe(error))


def _describe(error: BaseException) -> str:
    text = "".join(traceback.format_exception_only(error)).strip()
    return text.encode(errors="replace")[: _wire.ERROR_BYTES].decode(errors="ignore")
