"""A running worker's conversation with the cluster: its session, its heartbeat and its orderly end.

`_relay` runs it.
"""

import asyncio
import math

from .. import _wire
from .._link import Link, Options
from ..errors import Error
from ..v1 import exchange_pb2 as pb
from ._docket import Claimant, Docket, Ending
from .attempt import Attempt

_HEARTBEATS_PER_LEASE = 5
_ENDINGS_PER_REPORT = _wire.FRAME_BYTES // _wire.RESULT_BYTES // 2
_FAREWELL_WAIT = 2.0
"""How long an idle worker that is shutting down waits for a cluster that does not answer."""
_LAST_WORDS_WAIT = 0.25
"""How long it gives its last words to get out."""


class Shift:
    def __init__(self, options: Options, name: str, queues: list[str], slots: int, docket: Docket) -> None:
        self.link = Link(options, self)
        self._claimant = Claimant(name)
        self._docket, self._queues, self._slots = docket, queues, slots
        self.lease = 5.0
        """In seconds. It is a guess until a session opens."""
        self._heartbeat_every = 1.0
        self.is_winding_down = False
        self._is_leaving = False
        self._is_busy = False
        self._is_open = False
        """Whether the latest claim has been granted."""
        self._has_said_goodbye = False
        self._is_over = False
        self._error: Error | None = None
        self._changed = asyncio.Event()

    async def run(self) -> None:
        """Returns after `wind_down`, once every job has been reported. However it ends, the rest are stopped."""
        now = asyncio.get_running_loop().time
        last_heartbeat, leave_by = now(), math.inf
        self.link.poll()
        try:
            while not self._is_over and now() < leave_by:
                is_done = self.is_winding_down and self._docket.is_clear()
                leave_by = min(leave_by, now() + _FAREWELL_WAIT) if is_done else math.inf
                if is_done and self._is_open and not self._has_said_goodbye:
                    # If the goodbye is lost, the lease ends the session instead.
                    self._has_said_goodbye = True
                    self._send(pb.WorkerReport(goodbye=True))
                if now() >= last_heartbeat + self._heartbeat_every:
                    last_heartbeat = now()
                    if self._claimant.is_contested:
                        self._claim()
                    if not self._has_said_goodbye:
                        self._send(pb.WorkerReport())
                await self._wait_for_change(min(last_heartbeat + self._heartbeat_every, leave_by))
            if not self._is_over and not self._has_said_goodbye:
                self._refuse_unseen()
                self._has_said_goodbye = True
                self._send(pb.WorkerReport(goodbye=True))
                await asyncio.sleep(_LAST_WORDS_WAIT)
        finally:
            self._is_over = True
            self.link.close()
            self._docket.close()
        if self._error:
            raise self._error

    def wind_down(self) -> None:
        """Asks for no more jobs."""
        if not self.is_winding_down:
            self.is_winding_down = True
            self._claim()
            self._changed.set()

    def leave(self) -> None:
        """Also gives back the jobs that are still on their way."""
        self.wind_down()
        self._is_leaving = True
        self._docket.refuse_announced()
        self._report(self._docket.take_unreported())
        # Its process may be gone by the end of the farewell.
        asyncio.get_running_loop().call_later(_FAREWELL_WAIT - _LAST_WORDS_WAIT, self._refuse_unseen)

    def _refuse_unseen(self) -> None:
        """The grant that would announce more jobs may be behind them on a slow link."""
        if not (self._is_open or self._is_over or self._has_said_goodbye):
            self._report([*self._docket.unsettled.values(), *self._docket.unseen(self._slots)])

    def set_busy(self, is_busy: bool) -> None:
        """A worker that is busy keeps its jobs, and asks for no others."""
        if is_busy != self._is_busy:
            self._is_busy = is_busy
            self._claim()

    def finish(self, attempt: Attempt, ending: Ending) -> None:
        if self._docket.finish(attempt, ending):
            self._report([ending])

    def drop(self, dispatch: int) -> None:
        """Leaves an attempt without an ending, for the goodbye to end."""
        self._docket.forget(dispatch)
        self._changed.set()

    def connected(self, welcome: pb.Welcome) -> None:
        self._docket.is_invited = welcome.invites_to_end_attempts
        self._claim()

    def refused(self, error: Error) -> None:
        self._error, self._is_over = error, True
        self._changed.set()

    def receive(self, reply: pb.Reply) -> None:
        if self._has_said_goodbye or self._is_over:
            self._is_over |= reply.HasField("session_refused")
        elif reply.HasField("assignments"):
            if not self._docket.receive(reply.assignments):
                self._claim()
            self._report(self._docket.take_unreported())
        elif reply.HasField("session_opened"):
            self._take_session(reply.session_opened)
        elif reply.HasField("session_refused"):
            self._take_refusal(reply.session_refused)
        elif reply.HasField("problem"):
            self.refused(_wire.error(reply.problem))
        self._changed.set()

    def _take_session(self, opened: pb.SessionOpened) -> None:
        try:
            self._claimant.check_epoch(opened)
        except Error as error:
            self.refused(error)
            return
        self._docket.open(opened)
        self._claimant.opened(opened.session)
        self._is_open |= self._claimant.is_latest(opened)
        self.lease = opened.lease_ms / 1000
        self._heartbeat_every = self.lease / _HEARTBEATS_PER_LEASE
        if self._is_leaving:
            self._docket.refuse_announced()
        self._docket.take_unreported()
        self._report(list(self._docket.unsettled.values()))
        if opened.invites_to_end_attempts and self._claimant.is_latest(opened):
            self._claim()

    def _take_refusal(self, refusal: pb.SessionRefused) -> None:
        try:
            if self._claimant.refused(refusal):
                if refusal.reason != refusal.REASON_CHALLENGED:
                    self._docket.close()
                self._claim()
        except Error as error:
            self.refused(error)

    def _claim(self) -> None:
        if not self._has_said_goodbye:
            self._is_open = False
            slots = 0 if self.is_winding_down or self._is_busy else self._slots
            claim = pb.OpenWorker(claim=self._claimant.claim(self._docket.fence), queues=self._queues, slots=slots)
            claim.received = self._docket.received()
            claim.ends_attempts = self._docket.is_invited
            self.link.send(pb.Request(open_worker=claim))

    def _report(self, endings: list[Ending]) -> None:
        for first in range(0, len(endings), _ENDINGS_PER_REPORT):
            self._send(pb.WorkerReport(endings=endings[first : first + _ENDINGS_PER_REPORT]))

    def _send(self, report: pb.WorkerReport) -> None:
        self.link.send(pb.Request(worker_report=report))

    async def _wait_for_change(self, until: float) -> None:
        timer = asyncio.get_running_loop().call_at(until, self._changed.set)
        await self._changed.wait()
        self._changed.clear()
        timer.cancel()
