"""Which dispatches a worker starts, stops and answers, and its claim on its name. Nothing here does I/O."""

import secrets
import time
from collections.abc import Callable

from ..errors import Error, Replaced
from ..v1 import exchange_pb2 as pb
from .attempt import Attempt

Ending = pb.WorkerReport.Ending

_SERIAL_AT_AGE_ZERO = 1 << 62
"""Serials count a worker's age in milliseconds from here, so that the cluster leaves its name to a later one."""


class Claimant:
    """One process's claim on a name.

    Taking a name from an earlier process needs two steps: learn its session, then ask to replace exactly that one.
    A claim that a dead process left in some buffer then names a session that is long gone, and harms nobody.
    """

    def __init__(self, name: str) -> None:
        self._started = time.monotonic()
        self._claim = pb.Claim(name=name, incarnation=secrets.randbits(64))
        self.is_contested = False
        """Whether it must claim again at its next heartbeat."""
        self._last_session: int | None = None
        self._claimed_in = 0
        """The fence when the latest claim was made."""

    def claim(self, fence: int) -> pb.Claim:
        """The claim to send now."""
        self._claimed_in = fence
        self.is_contested = False
        age_ms = int(1000 * (time.monotonic() - self._started))
        self._claim.serial = max(self._claim.serial + 1, _SERIAL_AT_AGE_ZERO + age_ms)
        return self._claim

    def is_latest(self, opened: pb.SessionOpened) -> bool:
        """Whether it is the latest claim that has been granted."""
        return opened.serial == self._claim.serial

    def check_epoch(self, opened: pb.SessionOpened) -> None:
        """A claim goes through the log after all that the worker had heard, so only a cluster that has gone back can
        grant it in a lower epoch. The fence would then drop all work, and nobody would be told.
        """
        if self.is_latest(opened) and opened.epoch < self._claimed_in:
            raise Error(
                "quarantined",
                f"the cluster has gone back from epoch {self._claimed_in} to {opened.epoch}; "
                'see "A shard that is ahead of the cluster" in the operations guide',
            )

    def opened(self, session: int) -> None:
        self._claim.resume = self._last_session = session

    def refused(self, refusal: pb.SessionRefused) -> bool:
        """Returns whether the worker must claim again. Unless it was challenged, it has no session then."""
        has_session = self._claim.HasField("resume")
        if refusal.reason == refusal.REASON_HELD:
            if has_session:
                # The answer to an earlier claim. Dropping a live session for it could start its jobs a second time.
                return False
            if self._last_session is not None and refusal.session > self._last_session:
                # A successor took the name after this process's session had expired.
                raise self._replaced()
            self._claim.replace = refusal.session
        elif refusal.reason == refusal.REASON_EXPIRED:
            if has_session and self._claim.resume != refusal.session:
                return False
            self._claim.ClearField("intent")
        elif refusal.reason == refusal.REASON_CONTESTED:
            self.is_contested = True
            return False
        elif refusal.reason != refusal.REASON_CHALLENGED:
            raise self._replaced()
        return True

    def _replaced(self) -> Replaced:
        return Replaced("replaced", f"another process has taken the name {self._claim.name!r}; give each its own")


class Docket:
    """A worker's record of its session. It starts each dispatch at most once, and keeps each ending until that is in
    the log. The cluster awaits an ending for an attempt that it says to `stop`, and none for one to `abandon`.
    """

    def __init__(
        self,
        start: Callable[[pb.Dispatch, Attempt], None],
        abandon: Callable[[Attempt], None],
        stop: Callable[[Attempt], None],
    ) -> None:
        self._start, self._abandon, self._stop = start, abandon, stop
        self.is_invited = False
        """Whether this stream's cluster lets a worker declare that it ends its attempts. An older one refuses that."""
        self.fence = 0
        self._session: int | None = None
        self._position = 0
        """The number of the last dispatch accounted for."""
        self._announced: set[int] = set()
        """At or below the position, and said to be running when the session was opened, but not yet received."""
        self._held: dict[int, Attempt | None] = {}
        """Not yet settled. None stands for one that was stopped before it could start."""
        self._unreported: list[Ending] = []
        self.unsettled: dict[int, Ending] = {}
        """The endings to report again on a new stream."""

    def is_clear(self) -> bool:
        """Whether the cluster expects nothing more of this worker."""
        return not self._held and not self._announced

    def received(self) -> int:
        """The number through which it needs no dispatch again."""
        return min(self._announced, default=self._position + 1) - 1

    def _admit(self, epoch: int) -> bool:
        """Lets a message through the fence, which rises to its epoch, unless it is from an older one.

        The cluster needs no checking: a worker's fence lasts no longer than its link, which keeps to one cluster.
        """
        self.fence = max(self.fence, epoch)
        return epoch == self.fence

    def open(self, opened: pb.SessionOpened) -> None:
        """Catches up with what happened while there was no stream."""
        self._admit(opened.epoch)
        if opened.session != self._session:
            self.close()
            self._session = opened.session
        running = set(opened.running)
        for number in [number for number in self._held if number <= opened.position and number not in running]:
            self._revoke(number)
        self._announced = {number for number in running if number > self._position or number in self._announced}
        self._position = max(self._position, opened.position)
        self.is_invited |= opened.invites_to_end_attempts
        for number in opened.stop:
            self._take_stop(number)

    def close(self) -> None:
        """Stops every attempt and forgets the session, but not the fence."""
        for number in list(self._held):
            self._revoke(number)
        self._session, self._position, self._announced = None, 0, set()

    def receive(self, message: pb.Assignments) -> bool:
        """Returns False if the session must be opened again: there is a gap, or it has been invited to declare."""
        if not self._admit(message.epoch) or message.session != self._session:
            return True
        new = [dispatch.number for dispatch in message.dispatches if dispatch.number > self._position]
        if any(number != expected for expected, number in enumerate(new, self._position + 1)):
            return False
        for dispatch in message.dispatches:
            number = dispatch.number
            is_new = (number > self._position or number in self._announced) and number not in message.revoked
            if is_new and number in message.stop:
                self._hold_unstarted(number)
            elif is_new:
                attempt = self._held[number] = Attempt(
                    dispatch.job_key,
                    dispatch.queue,
                    dispatch.payload,
                    dispatch.attempt,
                    dispatch.token,
                    message.epoch,
                    traceparent=dispatch.traceparent or None,
                )
                self._start(dispatch, attempt)
            self._announced.discard(number)
            self._position = max(self._position, number)
        for number in message.settled:
            self.forget(number)
        for number in message.revoked:
            self._revoke(number)
        for number in message.stop:
            self._take_stop(number)

        is_newly_invited = message.invites_to_end_attempts and not self.is_invited
        self.is_invited |= is_newly_invited
        return not is_newly_invited and all(number <= self._position for number in message.stop)

    def take_unreported(self) -> list[Ending]:
        """The endings that it has made itself since it was last asked."""
        endings, self._unreported = self._unreported, []
        return endings

    def finish(self, attempt: Attempt, ending: Ending) -> bool:
        """Records how an attempt ended, and returns whether the cluster still cares."""
        # Numbers begin again with each session, so the number alone could name another job.
        if self._held.get(ending.dispatch) is not attempt:
            return False
        self.unsettled[ending.dispatch] = ending
        return True

    def refuse_announced(self) -> None:
        """For a worker that starts no more jobs, and may be gone before these arrive."""
        for number in sorted(self._announced):
            self._hold_unstarted(number)

    def unseen(self, slots: int) -> list[Ending]:
        """An ending for each dispatch that may be on its way. The cluster ignores those that it has not made."""
        first = self._position + 1
        return [Ending(dispatch=number, not_started="it had not arrived") for number in range(first, first + slots)]

    def _take_stop(self, number: int) -> None:
        if number in self._announced:
            self._hold_unstarted(number)
        elif (attempt := self._held.get(number)) and number not in self.unsettled:
            self._stop(attempt)

    def _hold_unstarted(self, number: int) -> None:
        self._announced.discard(number)
        self._held[number] = None
        self.unsettled[number] = Ending(dispatch=number, not_started="it was stopped before its handler was called")
        self._unreported.append(self.unsettled[number])

    def _revoke(self, number: int) -> None:
        if attempt := self._held.get(number):
            self._abandon(attempt)
        self.forget(number)

    def forget(self, number: int) -> None:
        self._held.pop(number, None)
        self.unsettled.pop(number, None)
        self._announced.discard(number)
