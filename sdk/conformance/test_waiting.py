"""How an SDK waits at a replica that knows of none serving."""

import threading
import time
from collections.abc import Iterator

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import Agent, Proxy, Sdk, Stream, until

NO_QUORUM = types.Problem(code=types.CODE_NO_QUORUM)
TROUBLE = pb.Reply(leave=pb.Leave(problem=NO_QUORUM))
SHORTEST_PAUSE, LONGEST_PAUSE = 2.0, 4.0
GIVES_UP_AFTER = 4.0


class Outage:
    """Plays the replicas' part. Once it has begun, a dial hears only what the test says."""

    def __init__(self, proxy: Proxy) -> None:
        self._proxy = proxy
        self._began = 0.0
        self._lock = threading.Lock()
        self._reminders: dict[Stream, pb.Reply] = {}
        self.is_over = threading.Event()
        self.reminded_at = 0.0

    def begin(self, stream_with: str) -> tuple[Stream, list[str]]:
        """Returns the stream that is in use, and the other endpoints."""
        stream = self._proxy.until_stream_with(stream_with)
        self._proxy.on_reply = lambda stream, reply: [] if reply.HasField("welcome") else [reply]
        self._began = time.monotonic()
        threading.Thread(target=self._keep_reminding).start()
        return stream, [endpoint for endpoint in self._proxy.endpoints if endpoint != stream.endpoint]

    def stall(self, stream: Stream, *stalled: str) -> None:
        with self._lock:
            self._reminders[stream] = pb.Reply(leave=pb.Leave(problem=NO_QUORUM, stalled=stalled))
        self._remind()

    def end_wait(self, stream: Stream, *last_words: pb.Reply) -> None:
        with self._lock:
            self._reminders.pop(stream, None)
        if last_words:
            stream.inject(*last_words)

    def welcome(self, stream: Stream) -> None:
        welcomes = until("its replica answers", lambda: [r for r in stream.replies if r.HasField("welcome")])
        self.end_wait(stream, welcomes[0])

    def dials(self) -> list[Stream]:
        return [stream for stream in self._proxy.streams if stream.opened_at > self._began]

    def until_dial(self, place: int) -> Stream:
        return until(f"it has dialled {place + 1} times", lambda: self.dials()[place:])[0]

    def _remind(self) -> None:
        with self._lock:
            for stream, reminder in self._reminders.items():
                self.reminded_at = time.monotonic()
                stream.inject(reminder)

    def _keep_reminding(self) -> None:
        while not self.is_over.wait(0.5):
            self._remind()


@pytest.fixture
def outage(proxy: Proxy) -> Iterator[Outage]:
    outage = Outage(proxy)
    yield outage
    outage.is_over.set()


@pytest.fixture
def client(sdk: Sdk, name: str) -> Agent:
    client = sdk.client()
    client.call("enqueue", key=name, queue=name, payload=1)
    return client


def ask(client: Agent, stream: Stream, name: str) -> int:
    """Starts a call that is then in flight, so that the client has a reason to search at once."""
    sent = len(stream.requests)
    call = client.send("get_job", key=name, wait="finished")
    until("the call is in flight", lambda: len(stream.requests) > sent)
    return call


def assert_served(client: Agent, call: int, name: str) -> None:
    client.call("cancel_job", key=name)
    assert client.answer(call)["state"] == "cancelled"


def test_calls_in_flight_are_in_doubt_and_go_again_on_the_same_stream(
    client: Agent, outage: Outage, proxy: Proxy, name: str
) -> None:
    stream, others = outage.begin("job")
    proxy.on_request = lambda stream, request: False
    patient = client.send("enqueue", key=f"{name}-patient", queue=name, payload=1)
    hasty = client.send("enqueue", key=f"{name}-hasty", queue=name, payload=1, deadline_ms=1500)
    until("both are in flight", lambda: len(proxy.sent("submit_job")) == 3)
    sent = len(stream.requests)
    outage.stall(stream, stream.endpoint, *others)
    assert client.answer(hasty)["kind"] == "unknown"
    assert len(stream.requests) == sent

    proxy.on_request = lambda stream, request: True
    outage.welcome(stream)
    assert client.answer(patient)["state"] == "waiting"
    assert [request.submit_job.job.key for request in stream.requests[sent:]] == [f"{name}-patient"]
    assert not outage.dials()


def test_a_worker_is_quiet_while_it_waits_and_then_claims_again_on_the_same_stream(
    sdk: Sdk, outage: Outage, control: gavel.Client, name: str
) -> None:
    sdk.worker()
    stream, (named, unnamed) = outage.begin("session_opened")
    outage.stall(stream, stream.endpoint, named)
    dial = outage.until_dial(0)
    time.sleep(0.3)  # For what it had sent already.
    sent = len(stream.requests)
    time.sleep(1)
    assert len(stream.requests) == sent

    outage.welcome(stream)
    until("it claims again", lambda: any(request.HasField("open_worker") for request in stream.requests[sent:]))
    assert control.enqueue(name, {"text": ""}, wait="finished").state == "succeeded"
    until("the other dial is closed", lambda: dial.is_cut)
    assert [dial.endpoint for dial in outage.dials()] == [unnamed]
    assert not stream.is_cut


def test_a_late_answer_to_a_call_does_not_end_the_wait(client: Agent, outage: Outage, name: str) -> None:
    stream, others = outage.begin("job")
    call = ask(client, stream, name)
    outage.stall(stream, stream.endpoint, *others)
    stream.inject(pb.Reply(id=stream.requests[-1].id, problem=types.Problem(code=types.CODE_INVALID)))
    outage.welcome(stream)
    assert_served(client, call, name)
    assert not outage.dials()


def test_a_replica_that_is_not_named_is_dialled_slowly_and_may_win(client: Agent, outage: Outage, name: str) -> None:
    stream, (named, unnamed) = outage.begin("job")
    call = ask(client, stream, name)
    outage.stall(stream, stream.endpoint, named)
    first = dial = outage.until_dial(0)
    # For so long that only the reminders can have kept the stream waiting.
    while dial.opened_at < first.opened_at + GIVES_UP_AFTER:
        dials, refused_at = len(outage.dials()), time.monotonic()
        dial.inject(TROUBLE)
        dial = outage.until_dial(dials)
        assert SHORTEST_PAUSE <= dial.opened_at - refused_at < LONGEST_PAUSE + 1
    assert not stream.is_cut

    outage.welcome(dial)
    assert_served(client, call, name)
    until("the waiting stream is closed", lambda: stream.is_cut)
    assert {dial.endpoint for dial in outage.dials()} == {unnamed}


@pytest.mark.parametrize("ending", ["silence", "leave"])
def test_when_the_wait_fails_those_named_are_dialled(client: Agent, outage: Outage, name: str, ending: str) -> None:
    stream, others = outage.begin("job")
    call = ask(client, stream, name)
    outage.stall(stream, stream.endpoint, *others)
    time.sleep(0.6)
    assert not outage.dials()
    outage.end_wait(stream, *([TROUBLE] if ending == "leave" else []))
    dial = outage.until_dial(0)
    earliest = outage.reminded_at + (GIVES_UP_AFTER if ending == "silence" else 0)
    assert earliest <= dial.opened_at < earliest + GIVES_UP_AFTER
    assert dial.endpoint in others
    until("the waiting stream is closed", lambda: stream.is_cut)
    outage.welcome(dial)
    assert_served(client, call, name)


@pytest.mark.parametrize("wait_ends", [False, True])
def test_a_replica_that_drops_off_the_list_is_dialled_without_waiting_for_one_that_is_down(
    client: Agent, outage: Outage, name: str, wait_ends: bool
) -> None:
    stream, (down, dropped) = outage.begin("job")
    call = ask(client, stream, name)
    outage.stall(stream, stream.endpoint, dropped)
    slow = outage.until_dial(0)
    time.sleep(1.3)  # Its head start runs out, so the next would be the longest: 2 s.
    slow.cut()
    probe = outage.until_dial(1)
    if wait_ends:  # Then the 4 s for which an endpoint may be held up begin again, and cannot hide a head start.
        outage.end_wait(stream, TROUBLE)
    else:
        outage.stall(stream, stream.endpoint)
    dial = outage.until_dial(2)
    assert [slow.endpoint, probe.endpoint, dial.endpoint] == [down, down, dropped]
    assert dial.opened_at < probe.opened_at + 1.5
    outage.welcome(dial)
    assert_served(client, call, name)


def test_it_drops_a_wait_once_another_covers_it(client: Agent, outage: Outage, name: str) -> None:
    stream, (named, unnamed) = outage.begin("job")
    call = ask(client, stream, name)
    outage.stall(stream, stream.endpoint, named)
    dial = outage.until_dial(0)
    outage.stall(dial, unnamed, named)
    time.sleep(1.2)  # Both repeat lists that only overlap.
    assert not stream.is_cut
    assert not dial.is_cut

    outage.stall(dial, unnamed, named, stream.endpoint)
    until("the covered wait is closed", lambda: stream.is_cut)
    outage.welcome(dial)
    assert_served(client, call, name)
    assert outage.dials() == [dial]


def test_it_waits_only_at_a_replicas_own_address(client: Agent, outage: Outage, name: str) -> None:
    stream, others = outage.begin("job")
    call = ask(client, stream, name)
    refused_at = time.monotonic()
    outage.stall(stream, *others, stream.endpoint)
    until("it has left", lambda: stream.is_cut)

    # The first endpoint is not named now. The replica that answered there is, but another may answer next time.
    dial = outage.until_dial(0)
    outage.stall(dial, dial.endpoint, *others)
    again = outage.until_dial(1)
    assert again.endpoint == stream.endpoint
    assert SHORTEST_PAUSE <= again.opened_at - refused_at < LONGEST_PAUSE + 1
    outage.welcome(dial)
    assert_served(client, call, name)
    assert outage.dials() == [dial, again]
