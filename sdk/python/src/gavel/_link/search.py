"""Dials replicas until one welcomes a stream."""

import asyncio
import random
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
_LONGEST_HEAD_START = 1.0


def jitter(seconds: float) -> float:
    """About that long, so that crowds spread out."""
    return seconds * random.uniform(0.5, 1.5)


class Search:
    """Dials the endpoints in order: the next as soon as one fails, or has had its head start.

    That doubles, since slow dials are more often a crowd than several dead replicas. Each endpoint is dialled again for
    as long as it fails. `refused` is given the most telling refusal so far.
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
        self._tasks = [_thread.spawn(self._widen(head_start))]

    def cancel(self) -> None:
        self._is_over = True
        for task in self._tasks:
            task.cancel()

    async def _widen(self, head_start: float) -> None:
        for place, (endpoint, is_spare) in enumerate(self.choices):
            failed = asyncio.get_running_loop().create_future()
            self._tasks.append(_thread.spawn(self._keep_dialling(endpoint, failed)))
            if is_spare and any(not after.is_spare for after in self.choices[place + 1 :]):
                continue  # A spare gets no head start over a first choice.
            await asyncio.wait([failed], timeout=head_start)
            if not failed.done():
                head_start = min(2 * head_start, _LONGEST_HEAD_START)

    async def _keep_dialling(self, endpoint: str, failed: asyncio.Future[None]) -> None:
        pause = _FIRST_PAUSE
        while not self._is_over:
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
            if not failed.done():
                failed.set_result(None)
            if not self._is_over:
                self._refused(self._most_telling())
                await asyncio.sleep(jitter(pause))
                pause = min(2 * pause, _LONGEST_PAUSE)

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
