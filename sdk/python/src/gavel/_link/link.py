"""Opens and reads streams as the planner directs, and routes messages over whichever is current."""

import asyncio
import copy
import itertools
import logging
import math
from collections.abc import Callable, Iterable
from typing import Protocol

from .. import _log, _wire
from ..errors import Error, Invalid
from ..v1 import exchange_pb2 as pb
from .options import Options
from .planner import Action, Attempt, Cancel, Need, Planner, unreachable
from .stream import Respond, Stream
from .unanswered import Unanswered

_PARTICIPANT_ID = 1
_MAX_CALLS = 1 << 17
_FINISH_CALLS_WITHIN = 1.0
"""How long the calls on a stream that was left, and is not silent, may take to finish there."""
_WARN_AFTER_FAILURES = 3
"""How many attempts at one address must fail before a participant with no stream logs a warning."""


class Participant(Protocol):
    def connected(self, welcome: pb.Welcome) -> None:
        """A gateway is serving, and knows nothing of the participant."""

    def refused(self, error: Error) -> None:
        """Every endpoint has refused the link for good, or most have refused its token."""

    def receive(self, reply: pb.Reply) -> None: ...


class Link:
    """Carries a client's calls, or one worker's messages.

    It never repeats a message. When it moves, it fails the calls that the old stream will not answer and tells its
    participant, and they decide what to send again.
    """

    def __init__(self, options: Options, participant: Participant | None = None) -> None:
        self.onward = options
        """For another link to the same cluster, with what this one has learned. Any thread may read it."""
        self._planner = Planner(options)
        self._participant = participant
        self._ids = itertools.count(_PARTICIPANT_ID + 1)
        self._held: dict[Callable[[], None], None] = {}
        """Wakes each batch that is waiting for a gateway, in order."""
        self._stream: Stream | None = None
        self._attempts: dict[Stream, Attempt] = {}
        self._finishing: set[Stream] = set()
        """The streams that it has just left, and still reads for the answers to their calls."""
        self._timer: asyncio.TimerHandle | None = None
        self._is_settled = False
        """Calls can be sent now, or never will be."""
        self._is_closed = False
        self.lineage = 0
        """That of the latest `Welcome`."""
        self.unanswered = Unanswered()

    def poll(self) -> None:
        """Does whatever is due. The first time, that is to connect."""
        if self._is_closed:
            return
        self._advance()
        while action := self._planner.poll():
            self._perform(action)

        problem = self._planner.problem()
        if problem and _wire.is_retryable(problem) and not problem._holds_everywhere:
            self._is_settled = False
        else:
            self._settle()
            if problem and not _wire.is_retryable(problem) and self._participant:
                self._participant.refused(problem)

        # Each frame puts the next ping off. A timer that fires early costs less than setting it again each time.
        wake_at = self._planner.wake_at()
        if wake_at < (self._timer.when() if self._timer else math.inf):
            self._cancel_timer()
            self._timer = asyncio.get_running_loop().call_at(wake_at, self._on_timer)

    def close(self) -> None:
        self._is_closed = True
        self._settle()
        self._cancel_timer()
        self._planner.close()
        while self._attempts:
            self._attempts.popitem()[0].close()
        self._replace_stream(None)
        for stream in list(self._finishing):
            self._stop_reading(stream)

    def send(self, request: pb.Request) -> None:
        """A participant's message is either sent or followed by a `Welcome`, never just dropped."""
        request.id = _PARTICIPANT_ID
        self._send_or_leave(request)

    def wait_for_gateway(self, wake: Callable[[], None]) -> bool:
        """Returns whether calls can be sent now, or never will be. If neither, it calls `wake` once that changes."""
        self._held[wake] = None
        if self._planner.is_relaxed():
            self._planner.note_call()
            self.poll()
        if self._is_settled:
            del self._held[wake]
        return self._is_settled

    def stop_waiting(self, wake: Callable[[], None]) -> None:
        self._held.pop(wake, None)

    def problem(self) -> Error | None:
        """Why calls cannot be sent now, if they cannot."""
        if self._is_closed:
            return Invalid("invalid", "the client has been closed; make a new one")
        return self._planner.problem()

    def lineage_for(self, key: str, job_keys: Iterable[str]) -> int:
        return self.unanswered.lineage_for(key, job_keys, self.lineage)

    def call(self, encoded: bytes, respond: Respond) -> pb.Request | None:
        """Sends a request while there is no `problem`, and gives it an id. It returns what `Stream.add` does."""
        stream = self._stream
        assert stream
        if len(stream.calls) >= _MAX_CALLS or (request := stream.add(encoded)) is None:
            return None
        request.id = request_id = next(self._ids)
        stream.calls[request_id] = respond
        return request

    def forget(self, request_id: int) -> None:
        """Stops waiting for a call's reply."""
        for stream in self._stream, *self._finishing:
            if stream:
                stream.calls.pop(request_id, None)

    def _settle(self) -> None:
        if not self._is_settled:
            self._is_settled = True
            for wake in self._held:
                wake()

    def _advance(self) -> None:
        has_calls_in_flight = bool(self._stream and self._stream.calls)
        need = Need.ANSWERS if self._held or has_calls_in_flight else Need.NOTHING
        now = asyncio.get_running_loop().time()
        self._planner.advance(now, Need.DELIVERIES if self._participant else need, has_calls_in_flight)

    def _perform(self, action: Action | Attempt | Cancel) -> None:
        match action:
            case Action.PING:
                self._send_or_leave(None)
            case Action.GIVE_UP:
                self._replace_stream(None)
            case Attempt(target):
                if self._participant and not self._stream and target.failures == _WARN_AFTER_FAILURES:
                    _log.log(logging.WARNING, "still looking for a gateway: %s", self._planner.problem())
                hello = pb.Hello(protocol_version=_wire.VERSION, cluster=self.onward.cluster, zone=self.onward.zone)
                hello.is_newcomer = self.onward.is_newcomer
                hello.identity = self.onward.identity
                hello.lineage = self.onward.least_lineage
                hello.allows_drill = not self.lineage and self._planner.endpoints.are_all_drills()
                hello.shares_search = self._planner.endpoints.may_have_several()
                hello.wants_pieces = self._planner.has_met_silence
                self._attempts[Stream(target.address, self.onward.credentials, hello, self._on_news)] = action
            case Cancel(attempt):
                stream = next(stream for stream, each in self._attempts.items() if each is attempt)
                del self._attempts[stream]
                stream.close()

    def _on_timer(self) -> None:
        self._timer = None
        self.poll()

    def _on_news(self, stream: Stream, news: pb.Replies | Error) -> None:
        """Takes a stream's next frame, or why it has ended."""
        self._advance()
        if not isinstance(news, Error) and self._is_from_before_a_restore(news):
            news = unreachable(stream.address, "it serves replicas from before the restore that this program has seen")
        if attempt := self._attempts.pop(stream, None):
            self._end_attempt(attempt, stream, news)
        if stream is self._stream:
            if isinstance(news, Error):
                _log.log(logging.DEBUG, "lost the stream: %s", news)
                self._planner.lose_stream(news)
                self._replace_stream(None)
            else:
                self._take_frame(stream, news)
        elif isinstance(news, Error):
            self._stop_reading(stream)
        else:
            for reply in news.items:
                stream.answer(reply)
        self.poll()

    def _is_from_before_a_restore(self, frame: pb.Replies) -> bool:
        """A gateway of 0.4.0 does not check, and a `Hello` may leave before the restored cluster's `Welcome` comes."""
        least = self.onward.least_lineage
        return least > 1 and any(it.HasField("welcome") and it.welcome.lineage < least for it in frame.items)

    def _end_attempt(self, attempt: Attempt, stream: Stream, news: pb.Replies | Error) -> None:
        was_silent, shared_search = self._planner.is_silent(), self._planner.shares_search()
        if isinstance(news, Error):
            self._planner.fail_attempt(attempt, news)
        elif self._planner.take_greeting(attempt, news):
            old = self._stream
            if old and shared_search:
                old.send(pb.Request(moved=pb.Moved()))
            self._replace_stream(stream, lingers=shared_search or bool(old and old.calls and not was_silent))
            return
        elif shared_search and news.items and news.items[0].HasField("unavailable"):
            self._send_or_leave(pb.Request(reached=pb.Reached(address=attempt.target.address)))
        stream.close()

    def _take_frame(self, stream: Stream, frame: pb.Replies) -> None:
        self._planner.hear(frame)
        for reply in frame.items:
            if reply.id > _PARTICIPANT_ID:
                stream.answer(reply)
            elif reply.id == 0:
                self._take_notice(reply)
            elif self._participant:
                self._participant.receive(reply)

    def _take_notice(self, notice: pb.Reply) -> None:
        onward = copy.copy(self.onward)
        onward.endpoints = self._planner.endpoints.addresses()
        onward.cluster = notice.welcome.cluster or onward.cluster
        onward.identity = onward.identity or notice.welcome.identity
        onward.least_lineage = max(onward.least_lineage, notice.welcome.lineage)
        onward.is_newcomer &= not notice.HasField("welcome")
        self.onward = onward
        if notice.HasField("welcome"):
            self.lineage = notice.welcome.lineage
        if notice.HasField("welcome") and self._participant:
            self._participant.connected(notice.welcome)

    def _send_or_leave(self, request: pb.Request | None) -> None:
        if self._stream and not self._stream.send(request):
            why = unreachable(self._stream.address, "it is not reading")
            self._stream.close()
            asyncio.get_running_loop().call_soon(self._on_news, self._stream, why)

    def _cancel_timer(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _replace_stream(self, stream: Stream | None, lingers: bool = False) -> None:
        if self._stream and lingers:
            self._finishing.add(self._stream)
            asyncio.get_running_loop().call_later(_FINISH_CALLS_WITHIN, self._stop_reading, self._stream)
        elif self._stream:
            self._stream.close()
        self._stream = stream

    def _stop_reading(self, stream: Stream) -> None:
        if stream in self._finishing:
            self._finishing.remove(stream)
            stream.close()
