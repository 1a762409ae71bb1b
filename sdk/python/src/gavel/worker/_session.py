"""A worker's end of its session, which `_relay` holds for it in another process.

It has two threads of its own, which run none of the program's code: one reads, and the other shows that it is alive.
"""

import asyncio
import atexit
import contextlib
import logging
import os
import queue
import socket
import subprocess
import sys
import threading
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, wait
from typing import Any

from .. import _grpc, _log, _thread
from .._channel import pack, read_messages, spawn
from .._link import Options
from . import _relay, _session_process
from ._docket import Ending
from ._endings import Outcome
from ._executor import Executor
from ._permits import Permits, nameless_file
from .attempt import Attempt

_ALIVE_EVERY = 1.0


class Session:
    """Any thread may call it. `_relay` describes the messages."""

    def __init__(
        self,
        options: Options,
        name: str,
        queues: list[str],
        slots: int,
        grace: float | None,
        signals: socket.socket | None,
    ) -> None:
        self.over: Future[None] = Future()
        """Done after `wind_down`, once every job has been reported, or when the session cannot go on."""
        self._terms, self._signals = (options, name, queues, slots, grace), signals
        self._slots = slots
        self._permits: Permits
        """Made with the relay, before any start."""
        self._socket: socket.socket | None = None
        self._unsent: deque[bytes] = deque()
        self._sending = threading.Lock()
        self._is_winding_down = False
        self._has_sent_wind_down = False
        self._is_closed = False
        self._is_cut = False
        """A write has failed, so the relay takes the worker for gone."""
        self._wake_ticker: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._is_probing = False
        """Whether the event loop has yet to show that it runs."""

    def open(self, executor: Executor) -> None:
        threading.Thread(target=self._run, args=[executor], name="gavel-session", daemon=True).start()

    def wind_down(self) -> None:
        """Asks for no more jobs. It takes no lock, so a signal handler may call it."""
        self._is_winding_down = True
        self._wake_ticker.put(None)

    def blame_jobs(self) -> None:
        """Says that nobody asked for the stop that is beginning."""
        self._send("crashed")

    def leave(self) -> None:
        """Gives up each job that is left, once its handler has stopped."""
        self._send("leave")

    def linger(self) -> None:
        """In place of `close`, while handlers still run: it ends with the last of them, or with the process."""
        worker = os.getpid()

        def hand_back() -> None:
            if os.getpid() == worker:
                self._send("exit")
                wait([self.over], _relay.LEAVE_WITHIN)

        atexit.register(hand_back)
        self.over.add_done_callback(lambda _: atexit.unregister(hand_back))

    def close(self) -> None:
        self._is_closed = True
        self._wake_ticker.put(None)
        if self._socket:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def begin(self, id_: int) -> bool:
        return self._permits.use(id_)

    def end(self, id_: int, outcome: Outcome | None) -> None:
        if outcome is None:
            self._send("stopped", id_)
        elif isinstance(outcome, Ending):
            self._send("ended", id_, outcome.SerializeToString())
        else:
            self._send("complete", id_, outcome)

    def _send(self, *message: object) -> None:
        """Blocks only until the relay has read what came before, which no handler can delay."""
        self._unsent.append(pack(message))
        with self._sending:
            # Threads that have waited here have their messages sent in one write.
            packed = b"".join([self._unsent.popleft() for _ in range(len(self._unsent))])
            if not packed or not self._socket:
                return
            if self._is_winding_down and not self._has_sent_wind_down:
                # First, or the ending of a handler that has called `shutdown` would bring another job.
                self._has_sent_wind_down = True
                packed = pack(("wind down",)) + packed
            try:
                self._socket.sendall(packed)
            except OSError:
                self._is_cut = True  # The reader finds that the relay has gone.
            except BaseException:
                self._is_cut = True
                # A signal handler has raised, perhaps in mid-message, so nothing after this could be read.
                self._socket.shutdown(socket.SHUT_WR)
                raise

    def _run(self, executor: Executor) -> None:
        error: BaseException | None = None
        try:
            with contextlib.ExitStack() as stack:
                connected, messages = self._connect(stack)
                self._socket = connected
                stack.callback(executor.close)  # Before any wait for the relay, which has given up their jobs.
                stack.callback(self._disconnect)
                if not self._is_closed:
                    threading.Thread(target=self._tick, args=[executor], name="gavel-alive", daemon=True).start()
                    self._listen(messages, executor)
        except BaseException as raised:
            error = raised
        executor.close()
        if error:
            self.over.set_exception(error)
        else:
            self.over.set_result(None)
        executor.on_loop(executor.dismiss)

    def _disconnect(self) -> None:
        """Before the socket is closed, so that no thread writes to whatever gets its descriptor next."""
        self.close()
        with self._sending:
            self._socket = None

    def _listen(self, messages: Iterator[Any], executor: Executor) -> None:
        for message in messages:
            match message:
                case "start", id_, fields, begin_by:
                    executor.start(id_, Attempt(**fields), begin_by)
                case "stop", id_:
                    executor.stop(id_)
                case ("dismiss",):
                    executor.on_loop(executor.dismiss)
                case ("signalled",):
                    # If another thread got the signal, the main one must wake to run Python's handler for it.
                    executor.on_loop(lambda: None)
                case "log", level, text:
                    _log.log(level, "%s", text)
                case "over", None:
                    return
                case "over", error:
                    raise error
        if not self._is_closed:
            raise RuntimeError("the process that held the worker's session has died; start the worker again")

    def _tick(self, executor: Executor) -> None:
        """A worker counts as alive only while it could start any of its handlers."""

        def answer_probe() -> None:
            self._is_probing = False
            self._send("alive")

        while not self._is_closed:
            if self._is_winding_down and not self._has_sent_wind_down:
                self._send("wind down")
            if not executor.needs_loop:
                self._send("alive")
            elif not self._is_probing:
                self._is_probing = True
                executor.on_loop(answer_probe)
            with contextlib.suppress(queue.Empty):
                self._wake_ticker.get(timeout=_ALIVE_EVERY)

    def _connect(self, stack: contextlib.ExitStack) -> tuple[socket.socket, Iterator[Any]]:
        try:
            return self._start_process(stack)
        except OSError as error:
            if not _grpc.can_run():
                raise RuntimeError(f"gRPC does not survive a fork, and {error}") from error
            message = "a handler that keeps the interpreter's lock can cost this worker its lease: %s"
            _log.log(logging.WARNING, message, error)

        _grpc.load()
        ours, theirs = _socket_pair(stack)
        self._permits = Permits(self._slots)
        relaying = _relay.Relay(*self._terms, self._permits).run(theirs, os.getpid(), self._signals)
        stack.callback(asyncio.run_coroutine_threadsafe(relaying, _thread.loop()).cancel)
        return ours, stack.enter_context(contextlib.closing(read_messages(ours)))

    def _start_process(self, stack: contextlib.ExitStack) -> tuple[socket.socket, Iterator[Any]]:
        if sys.platform != "linux":
            raise OSError("heartbeats from another process need Linux")
        ours, theirs = _socket_pair(stack)
        signals_fd = self._signals.fileno() if self._signals else None
        with theirs, nameless_file() as permits_fd:
            self._permits = Permits(self._slots, permits_fd)
            process = spawn(
                _session_process.__name__, theirs, permits_fd, *([] if signals_fd is None else [signals_fd])
            )
        stack.callback(self._end_process, process)

        messages = stack.enter_context(contextlib.closing(read_messages(ours)))
        if not next(messages, None):
            process.kill()
            process.wait()
            raise OSError("the process for its heartbeats did not start")
        ours.sendall(pack((self._terms, _log.logger.getEffectiveLevel(), permits_fd, signals_fd)))
        return ours, messages

    def _end_process(self, process: "subprocess.Popen[bytes]") -> None:
        if self._is_cut:  # It may be reporting the last endings.
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(_relay.LEAVE_WITHIN)
        process.kill()
        process.wait()


def _socket_pair(stack: contextlib.ExitStack) -> tuple[socket.socket, socket.socket]:
    ours, theirs = socket.socketpair()
    ours.settimeout(None)  # Whatever the program's default is.
    return stack.enter_context(ours), theirs
