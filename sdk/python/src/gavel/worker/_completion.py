"""Sends the transactions that complete jobs. One has no deadline of its own: its attempt's end cancels it."""

import asyncio
import logging
import random
import time

from .. import _log, _wire
from .._batch import Batch
from .._calls import Call, Results
from .._link import Link
from ..errors import Error, Invalid, KeyExpired, KeyReused, OutcomeUnknown
from ..model import Transaction, new_key
from ..v1 import exchange_pb2 as pb
from ._docket import Ending
from ._endings import after_error, unworkable
from .attempt import Attempt

_ROUND = 60.0
"""How long a transaction is tried, or waited for, between two warnings. A shard that has never joined gets only one."""
_FIRST_PAUSE = 0.02
_LONGEST_PAUSE = 1.0


class Completer:
    def __init__(self, session_link: Link) -> None:
        self._session_link = session_link
        self._own_link: Link | None = None
        """Keeps large transactions from delaying heartbeats. It is made when needed, as the gateways may change."""

    def close(self) -> None:
        if self._own_link:
            self._own_link.close()

    async def complete(self, call: Call, attempt: Attempt) -> Ending:
        """Returns once the transaction has committed, or cannot.

        A new key never repeats its effects: of the transactions that name one attempt, at most one commits.
        """
        link = self._own_link = self._own_link or Link(self._session_link.onward)
        pause, warn_at, is_in_doubt = _FIRST_PAUSE, time.monotonic() + _ROUND / 2, False
        while True:
            answer = await _submit(link, call)
            match answer:
                case Transaction(state="committed"):
                    return Ending(result=_result(call))
                case Transaction(state="pending") | OutcomeUnknown():
                    is_in_doubt = True
                case Transaction(retryable=True) | KeyExpired():
                    call = _under_a_new_key(call)
                    is_in_doubt = isinstance(answer, KeyExpired)
                case Transaction():
                    failure = RuntimeError(f"transaction {answer.key} has not committed: {answer.reason}")
                    return after_error(failure, attempt)
                case Error() if answer._holds_everywhere:
                    # The whole connection was refused, which is no fault of the job. The session's own is still good.
                    link = self._session_link
                case Error() if not _wire.is_retryable(answer) or _names_unknown_shard(answer):
                    return _after_refusal(answer, attempt, is_in_doubt)

            if time.monotonic() >= warn_at:
                warn_at = time.monotonic() + _ROUND / 2
                why = answer.reason if isinstance(answer, Transaction) else answer
                _log.log(logging.WARNING, "the Finish of job %r has not committed, and is resent: %s", attempt.key, why)
            await asyncio.sleep(pause * (0.5 + random.random()))
            pause = min(2 * pause, _LONGEST_PAUSE)


async def _submit(link: Link, call: Call) -> Transaction | Error:
    answers: asyncio.Queue[Results | Exception] = asyncio.Queue()
    batch = Batch(link, {0: call}, time.monotonic() + _ROUND, answers.put_nowait)
    try:
        batch.step()
        results = await answers.get()
    finally:
        batch.close()
    if isinstance(results, Exception):
        return OutcomeUnknown("outcome_unknown", repr(results), call.key)
    _, answer = results[0]
    return answer if isinstance(answer, Error) else _wire.transaction(answer.transaction)


def _names_unknown_shard(refusal: Error) -> bool:
    return refusal.code == "shard_unavailable" and '" has not joined' in refusal.detail


def _after_refusal(refusal: Error, attempt: Attempt, is_in_doubt: bool) -> Ending:
    if is_in_doubt and not isinstance(refusal, KeyReused):
        return Ending(unknown=_wire.clip(f"a try of its Finish went unanswered, and the last got {refusal}"))
    return after_error(unworkable(refusal) if isinstance(refusal, Invalid | KeyReused) else refusal, attempt)


def _result(call: Call) -> bytes:
    return pb.Request.FromString(call.encoded).submit_transaction.transaction.completes.result


def _under_a_new_key(call: Call) -> Call:
    request = pb.Request.FromString(call.encoded)
    request.submit_transaction.transaction.key = key = new_key()
    return call._replace(key=key, encoded=request.SerializeToString())
