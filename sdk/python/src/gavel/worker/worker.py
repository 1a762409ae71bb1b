"""The worker, as a program sees it."""

import asyncio
import contextlib
import functools
import secrets
import socket
import threading
from collections.abc import Callable, Iterable
from typing import TypeVar

from .. import _thread, _wire
from .._link import Options
from ..client import AsyncClient
from ..credentials import Credentials
from ..model import Seconds
from . import _signals
from ._crew import Crew, Handler, wait_despite_cancellation
from ._docket import Ending
from ._session import Session
from .attempt import Attempt

H = TypeVar("H", bound=Handler)

_HAND_BACK_WITHIN = 2.0
"""How long a worker that has stopped its handlers waits for the cluster to take their jobs back."""


class Worker:
    """Takes jobs from a cluster, and keeps its lease while it runs them.

    Args:
        endpoints, cluster, fixed_endpoints, zone, credentials, keepalive_timeout: As for a client.
        name: Random by default. A worker that restarts under the same name gives up its old jobs at once, without
            waiting for the lease to run out.
        slots: How many jobs to run at once.
        grace: How long a shutdown waits for jobs, before it cancels them and hands them back. No limit by default.
    """

    def __init__(
        self,
        endpoints: str | Iterable[str] | None = None,
        *,
        name: str | None = None,
        slots: int = 1,
        grace: Seconds | None = None,
        cluster: str | None = None,
        fixed_endpoints: bool = False,
        zone: str | None = None,
        credentials: Credentials | None = None,
        keepalive_timeout: float = 0.25,
    ) -> None:
        if slots < 1:
            raise ValueError("a worker needs at least one slot")
        self._options = Options(endpoints, cluster, credentials, keepalive_timeout, fixed_endpoints, zone)
        self._name, self._slots = name, slots
        self._handlers: dict[str, Handler] = {}
        self._session: Session | None = None
        self._grace = None if grace is None else _wire.in_seconds(grace)
        self._is_shut_down = False
        self._begin_grace: Callable[[], object] = lambda: None

    def handler(self, queue: str) -> Callable[[H], H]:
        """Decorates the function that serves a queue. It takes an `Attempt`, and returns a result or a `Finish`.

        An exception fails the attempt, and the job is tried again unless it is a `PermanentFailure`.
        See also `Snooze`. If a result is too large or cannot be encoded, the job succeeds with a note in its place.
        If the attempt is taken away, a coroutine is cancelled. Any other function runs on a thread, and should watch
        `attempt.cancelled` if it takes long.
        """

        def register(function: H) -> H:
            if queue in self._handlers:
                raise ValueError(f"queue {queue!r} has a handler already")
            self._handlers[queue] = function
            return function

        return register

    def run(self) -> None:
        """Blocks while it `serve`s. On the main thread, SIGINT or SIGTERM shuts it down, and a second one kills it."""
        gets_signals = threading.current_thread() is threading.main_thread()
        asyncio.run(self._serve_until_signalled() if gets_signals else self.serve())

    async def serve(self) -> None:
        """Runs jobs until `shutdown`. If it is cancelled, or cannot go on, as after `Replaced`, so are they.

        Jobs that it cancels because it is stopping are handed back, which costs them no attempt.
        """
        await self._serve(None)

    async def _serve(self, signals: socket.socket | None) -> None:
        if not self._handlers:
            raise ValueError("the worker has no handlers; decorate one with @worker.handler(QUEUE)")
        if self._session:
            raise RuntimeError("a worker runs once; make another")
        if why := _thread.obstacle():
            raise RuntimeError(why)

        def ended(attempt: Attempt, ending: Ending) -> None:
            _thread.loop().call_soon_threadsafe(session.finish, attempt, ending)

        @functools.cache
        def client() -> AsyncClient:
            """Made when a job is first finished by a transaction, since the gateways may have changed by then."""
            known = session.onward
            made = AsyncClient(
                known.endpoints,
                cluster=known.cluster,
                fixed_endpoints=known.fixed_endpoints,
                zone=known.zone,
                credentials=known.credentials,
                keepalive_timeout=known.keepalive_timeout,
                skip_stream_limit=True,
            )
            made._link.onward.identity = known.identity
            stack.push_async_callback(made.close)
            return made

        options, name = self._options, self._name or f"worker-{secrets.token_hex(8)}"
        async with contextlib.AsyncExitStack() as stack:
            crew = Crew(dict(self._handlers), self._slots, client, ended)
            session = Session(options, name, list(self._handlers), self._slots, self._grace, crew, signals)
            self._session = session
            stack.push_async_callback(crew.join)
            await self._serve_session(session, crew)

    async def _serve_session(self, session: Session, crew: Crew) -> None:
        loop = asyncio.get_running_loop()
        if (grace := self._grace) is not None:
            self._begin_grace = lambda: loop.call_soon_threadsafe(loop.call_later, grace, crew.dismiss)
        if self._is_shut_down:
            return
        # A future and not a task, since `asyncio.run` cancels every task as it ends, and a hand-back needs the session.
        running = asyncio.wrap_future(asyncio.run_coroutine_threadsafe(session.run(), _thread.loop()))
        running.add_done_callback(lambda _: crew.dismiss())
        async with contextlib.AsyncExitStack() as last_first:
            last_first.callback(running.cancel)
            last_first.push_async_callback(wait_despite_cancellation, running.done, _HAND_BACK_WITHIN)
            last_first.push_async_callback(crew.hand_back)
            last_first.callback(self.shutdown)
            await crew.dismissal
        if not running.cancelled():
            running.result()

    def shutdown(self) -> None:
        """Makes the worker take no more jobs, finish and report those it has, and return. Any thread may call it."""
        self._is_shut_down = True
        if self._session:
            _thread.loop().call_soon_threadsafe(self._session.wind_down)
            with contextlib.suppress(RuntimeError):  # It has stopped already, and its event loop has closed.
                self._begin_grace()

    async def _serve_until_signalled(self) -> None:
        with _signals.caught(self.shutdown) as signals:
            await self._serve(signals)
