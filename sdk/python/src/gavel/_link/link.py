"""Routes messages over whichever stream is current, and decides when to look for another."""

import asyncio
import copy
import itertools
import logging
from collections.abc import Callable
from typing import Protocol

from .. import _thread, _wire
from ..errors import Error, Invalid, OutcomeUnknown, Unavailable
from ..v1 import exchange_pb2 as pb
from .addresses import Addresses
from .options import Options
from .patience import Patience
from .round import jitter
from .search import Search
from .stream import Stream, unreachable

_PARTICIPANT_ID = 1
_MAX_CALLS = 1 << 17
_MOVE_WITHIN = 0.3
"""How long a move that is not urgent waits for a moment with no call in flight."""
_REDIAL_AFTER = 0.02
_IDLE_REDIAL_AFTER = 1.5
"""A client that nobody is waiting for keeps out of the crowd. It must dial in the end, or it would learn nothing."""
_LINGER_FOR = 30.0
_MOST_BLIND_MOVES = 3
"""Links that cannot reach the replica with room would otherwise be passed to and fro among the rest for ever."""

_log = logging.getLogger("gavel")


def _later(seconds: float, action: Callable[..., None], *arguments: object) -> asyncio.TimerHandle:
    return asyncio.get_running_loop().call_later(seconds, action, *arguments)


class Participant(Protocol):
    def connected(self) -> None:
        """There is a new stream, which knows nothing of the participant."""

    def refused(self, error: Error) -> None:
        """Every endpoint has refused the link for good, or most have refused its token."""

    def receive(self, reply: pb.Reply) -> None: ...

    def receive_late(self, reply: pb.Reply) -> None:
        """From a stream that was given up. Only its work and its epoch still matter."""


class Link:
    """Carries a client's calls, or one worker's messages.

    It never repeats a message. When it moves, it fails the calls in flight and tells its participant, and they decide
    what to send again.
    """

    def __init__(self, options: Options, participant: Participant | None = None) -> None:
        self.onward = options
        """For another link to the same cluster, with what this one has learned. Any thread may read it."""
        self._addresses, self._cluster = Addresses(options.endpoints), options.cluster
        self._learns = not options.fixed_endpoints
        self._credentials = options.credentials
        self._patience = Patience(options.patience)
        self._participant = participant
        self._ids = itertools.count(_PARTICIPANT_ID + 1)
        # A call stays here when its caller stops waiting, or a run of impatient callers would never notice a silence.
        self._calls: dict[int, asyncio.Future[pb.Reply | None]] = {}
        self._stream: Stream | None = None
        self._trouble: Error = Unavailable("no_quorum", "no replica has answered yet; check the endpoints")
        self._changed = asyncio.Event()
        self._search: Search | None = None
        self._waiting: tuple[Stream, pb.Leave] | None = None
        """The stream that was in use and has been told to wait, until a search takes it over."""
        self._refusals = itertools.count()
        self._silence: asyncio.TimerHandle | None = None
        self._lingering: dict[str, Stream] = {}
        self._suggestion: str | None = None
        """Where the replica would like the stream to go, if it has asked it to move."""
        self._aim: str | None = None
        """Where the last replica asked it to go, until it has another stream."""
        self._blind_moves = 0
        """How many times running it has been sent to an address that it was not given, and has not got there."""
        self._is_closed = False

    def connect(self) -> None:
        """Looks for a new stream. The current one, if any, stays in use until there is another."""
        if self._search is None and not self._is_closed:
            choices = self._addresses.order(self._aim)
            # A replica lists the others before it sends anyone to them.
            movable = (len(choices) > 1 or self._learns) and self._blind_moves < _MOST_BLIND_MOVES
            hello = pb.Hello(protocol_version=_wire.VERSION, cluster=self._cluster, movable=movable)
            waiting, self._waiting = self._waiting, None
            pause = self._patience.first_pause() if self._stream is None and self._aim is None else 0
            self._search = Search(
                choices, self._credentials, hello, self._patience, waiting, pause, self._adopt, self._note_refusal
            )

    def close(self) -> None:
        self._is_closed = True
        self._stop_searching()
        self._switch_to(None)
        self._set_trouble(Invalid("invalid", "the client has been closed; make a new one"))
        if self._waiting:
            self._waiting[0].close()
        for stream in self._lingering.values():
            stream.close()

    def send(self, request: pb.Request) -> None:
        """A participant's message is either sent or followed by a new stream, never just dropped."""
        request.id = _PARTICIPANT_ID
        if self._stream and not self._stream.send(request):
            self._lose(self._stream, unreachable(self._stream.endpoint, "it is not reading"))

    async def call(self, build: Callable[[], pb.Request], deadline: float) -> pb.Reply:
        """Waits for a stream, sends one request and waits for its reply."""
        loop = asyncio.get_running_loop()
        while self._stream is None:
            self.connect()
            if loop.time() >= deadline or not _wire.is_retryable(self._trouble):
                raise self._trouble.with_traceback(None)
            change = asyncio.ensure_future(self._changed.wait())
            try:
                await asyncio.wait([change], timeout=deadline - loop.time())
            finally:
                change.cancel()

        request = build()
        request.id = next(self._ids)
        if len(self._calls) >= _MAX_CALLS or not self._stream.send(request):
            raise Unavailable("overloaded", "this client has too many calls in flight; send fewer")
        self._calls[request.id] = loop.create_future()
        answer = self._calls[request.id]
        if len(self._calls) == 1:
            self._watch_for_silence()
        await asyncio.wait([answer], timeout=deadline - loop.time())

        if not answer.done():
            raise OutcomeUnknown("outcome_unknown", "the deadline passed with no answer; try again with the same key")
        if (reply := answer.result()) is None:
            raise OutcomeUnknown("outcome_unknown", "the replica was lost first; try again with the same key")
        if reply.HasField("problem"):
            raise _wire.error(reply.problem)
        return reply

    def _learn(self, welcome: pb.Welcome) -> None:
        if self._learns:
            self._addresses.learn(welcome.addresses)
        onward = copy.copy(self.onward)
        onward.endpoints, onward.cluster = self._addresses.usable(), self._cluster
        self.onward = onward

    def _adopt(self, stream: Stream) -> None:
        self._addresses.adopt(stream.endpoint)
        self._cluster, self._refusals = stream.welcome.cluster, itertools.count()
        self._learn(stream.welcome)
        if self._addresses.is_at(self._aim):
            self._blind_moves = 0
        self._aim = None
        self._stop_searching()
        self._switch_to(stream)
        _thread.spawn(self._listen(stream))
        if self._participant:
            self._participant.connected()
        if stream is self._stream:
            self._take(stream, stream.greeting)

    async def _listen(self, stream: Stream) -> None:
        try:
            while not self._is_waiting(stream):
                frame = await stream.read()
                if stream is self._stream:
                    self._take(stream, frame)
                elif self._participant and not self._is_closed:
                    for reply in frame.items:
                        self._participant.receive_late(reply)
        except Error as error:
            self._lose(stream, error)

    def _is_waiting(self, stream: Stream) -> bool:
        return self._waiting is not None and self._waiting[0] is stream

    def _take(self, stream: Stream, frame: pb.Replies) -> None:
        self._stop_searching()
        leave = None
        for reply in frame.items:
            if reply.HasField("leave"):
                leave = reply.leave
            elif reply.HasField("welcome"):
                self._learn(reply.welcome)
            elif reply.id == _PARTICIPANT_ID and self._participant:
                self._participant.receive(reply)
            elif answer := self._calls.pop(reply.id, None):
                answer.set_result(reply)
        self._patience.grant(frame)
        self._watch_for_silence()

        if leave and leave.HasField("problem"):
            if leave.stalled and stream is self._stream:
                self._waiting = stream, leave
            self._lose(stream, _wire.error(leave.problem))
        elif leave:
            self._suggestion = leave.address
            _later(_MOVE_WITHIN, self._move, stream)
        if self._suggestion is not None and not self._calls:
            self._move(stream)

    def _watch_for_silence(self) -> None:
        if self._silence:
            self._silence.cancel()
        if self._stream and (self._calls or self._participant):
            self._silence = _later(self._patience.now(), self._look_elsewhere, self._stream)

    def _look_elsewhere(self, silent: Stream) -> None:
        """A silence is often one lost packet, and leaving means sending everything again. So the stream is kept."""
        self.connect()
        self._patience.note_silence()
        why = unreachable(silent.endpoint, "it does not answer")
        self._silence = _later(self._patience.benefit_of_doubt(), self._lose, silent, why)

    def _stop_searching(self) -> None:
        if self._search:
            self._search.cancel()
            self._search = None

    def _move(self, stream: Stream) -> None:
        """Goes where there is room. The replica is well, so there is no need to go on reading it."""
        if stream is self._stream and self._suggestion is not None:
            self._aim, blind_moves = self._suggestion, self._blind_moves
            self._lose(stream, Unavailable("no_quorum", "the connection is moving; try again"))
            if not self._addresses.was_given(self._aim):
                self._blind_moves = blind_moves + 1
            stream.close()

    def _lose(self, stream: Stream, why: Error) -> None:
        if stream is self._stream:
            _log.debug("leaving %s: %s", stream.endpoint, why)
            self._switch_to(None)
            self._set_trouble(why)
            _later(jitter(_REDIAL_AFTER if self._participant else _IDLE_REDIAL_AFTER), self._reconnect)

    def _reconnect(self) -> None:
        if self._stream is None:
            self.connect()

    def _note_refusal(self, why: Error) -> None:
        if self._stream is None:
            self._set_trouble(why)
            if self._participant and not _wire.is_retryable(why):
                self._participant.refused(why)
            elif self._participant and self._search and next(self._refusals) == len(self._search.choices):
                _log.warning("still looking for a replica: %s", why.detail)

    def _set_trouble(self, why: Error) -> None:
        self._trouble = why
        self._wake_callers()

    def _wake_callers(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()

    def _switch_to(self, stream: Stream | None) -> None:
        if self._stream:
            if not self._is_waiting(self._stream):
                self._retire(self._stream)
            self._blind_moves = 0
        self._stream, self._suggestion = stream, None
        for answer in self._calls.values():
            answer.set_result(None)
        self._calls.clear()
        self._watch_for_silence()
        self._wake_callers()

    def _retire(self, stream: Stream) -> None:
        """Closes a client's stream, and goes on reading a participant's.

        The replica may only have been slow, and what it sends is committed work. If it has been deposed meanwhile,
        it is for the fence to say so.
        """
        if self._participant is None:
            return stream.close()
        if older := self._lingering.get(stream.endpoint):
            older.close()
        self._lingering[stream.endpoint] = stream
        _later(_LINGER_FOR, stream.close)
