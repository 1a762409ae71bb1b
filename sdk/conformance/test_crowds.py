"""How an SDK holds back when a replica tells it that it is one of a crowd."""

import time

import pytest

from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import Agent, Proxy, Sdk, Stream, until

SLOWEST_PACE = 2.0
TROUBLE = pb.Reply(leave=pb.Leave(problem=types.Problem(code=types.CODE_NO_QUORUM)))


class Stranded:
    """A client with one stream. No other Hello is answered, so however slow the test is, it has nowhere to go."""

    def __init__(self, sdk: Sdk, proxy: Proxy, name: str, replicas: int = 2) -> None:
        sdk.learns = False
        self._proxy, self._name = proxy, name
        self.client: Agent = sdk.client(proxy.endpoints[:replicas])
        self.client.call("enqueue", key=name, queue=name, payload=1)
        self.stream = proxy.until_stream_with("job")
        proxy.on_request = lambda stream, request: stream is self.stream

    def ask(self) -> int:
        return self.client.send("get_job", key=self._name)

    def hear_one_last_frame(self) -> None:
        self.client.answer(self.ask())
        self.stream.flowing.clear()
        self.stream.arrivals.clear()

    def until_frames(self, count: int) -> list[tuple[float, int]]:
        until(f"it has sent {count} frames", lambda: len(self.stream.arrivals) >= count)
        return self.stream.arrivals

    def dials(self, since: float) -> list[Stream]:
        return [stream for stream in self._proxy.streams if stream.opened_at > since]

    def until_dials(self, count: int, since: float) -> list[Stream]:
        until(f"it has dialled {count} times", lambda: len(self.dials(since)) >= count)
        return self.dials(since)

    def send_away(self) -> tuple[int, list[Stream]]:
        """Returns a waiting call, and a dial to each endpoint. Until they are refused, no other can start."""
        began = time.monotonic()
        self.stream.inject(TROUBLE)
        until("it has left", lambda: self.stream.is_cut)
        return self.ask(), self.until_dials(2, since=began)


@pytest.fixture
def stranded(sdk: Sdk, proxy: Proxy, name: str) -> Stranded:
    return Stranded(sdk, proxy, name)


def test_a_held_request_goes_with_the_next_frame_from_the_replica(stranded: Stranded, proxy: Proxy) -> None:
    proxy.pace_ms = int(1000 * SLOWEST_PACE)
    stranded.hear_one_last_frame()
    began = time.monotonic()
    stranded.ask()
    stranded.until_frames(1)
    stranded.ask()
    time.sleep(0.3)
    spoke = time.monotonic()
    stranded.stream.flowing.set()
    went, _ = stranded.until_frames(2)[1]
    assert spoke < went < began + SLOWEST_PACE


def test_held_requests_go_as_one_frame_after_the_pace_if_none_comes(stranded: Stranded, proxy: Proxy) -> None:
    proxy.pace_ms = 3_600_000
    stranded.hear_one_last_frame()
    began = time.monotonic()
    stranded.ask()
    stranded.until_frames(1)
    for _ in range(3):
        stranded.ask()
        time.sleep(0.05)
    went, items = stranded.until_frames(2)[1]
    assert went >= began + SLOWEST_PACE
    assert items == 3


def test_nothing_is_held_once_the_pace_is_lifted(stranded: Stranded, proxy: Proxy) -> None:
    proxy.pace_ms = int(1000 * SLOWEST_PACE)
    stranded.client.answer(stranded.ask())
    proxy.pace_ms = 0
    stranded.hear_one_last_frame()
    began = time.monotonic()
    for count in range(1, 11):
        stranded.ask()
        stranded.until_frames(count)
    assert time.monotonic() < began + SLOWEST_PACE


def test_after_a_refusal_with_a_pace_it_rests_and_then_dials_one_at_a_time(stranded: Stranded, proxy: Proxy) -> None:
    call, refused = stranded.send_away()
    proxy.pace_ms = 400
    for _ in range(3):
        refused_at = time.monotonic()
        for dial in refused:
            dial.inject(TROUBLE)
        stranded.until_dials(1, since=refused_at)
        time.sleep(0.2)
        refused = stranded.dials(since=refused_at)
        assert len(refused) == 1
        assert refused[0].opened_at >= refused_at + 0.2

    proxy.on_request, proxy.pace_ms = lambda stream, request: True, 0
    refused[0].inject(TROUBLE)
    assert stranded.client.answer(call)["state"] == "waiting"


def test_after_a_rest_replicas_that_were_out_of_reach_hold_up_no_other(sdk: Sdk, proxy: Proxy, name: str) -> None:
    stranded = Stranded(sdk, proxy, name, replicas=3)
    began = time.monotonic()
    stranded.stream.inject(TROUBLE)
    until("it has left", lambda: stranded.stream.is_cut)
    stranded.ask()
    for place in range(2):
        stranded.until_dials(place + 1, since=began)[place].cut()
    reached = stranded.until_dials(3, since=began)[2]
    time.sleep(0.2)  # The other two wait out their pauses, and so come before it in the round.
    proxy.pace_ms, refused_at = 400, time.monotonic()
    reached.inject(TROUBLE)

    def first_dials() -> dict[str, float]:
        return {dial.endpoint: dial.opened_at for dial in reversed(stranded.dials(since=refused_at))}

    until("it has dialled all three again", lambda: len(first_dials()) == 3)
    assert first_dials()[reached.endpoint] < refused_at + 3, "it waited out the others' head starts, of 1 s and 2 s"


def test_a_rest_calls_off_a_dial_that_was_waiting_out_its_pause(stranded: Stranded, proxy: Proxy) -> None:
    _, (slow, failing) = stranded.send_away()
    for _ in range(5):  # Its next pause is then the longest.
        refused_at = time.monotonic()
        failing.inject(TROUBLE)
        failing = stranded.until_dials(1, since=refused_at)[0]
    failing.inject(TROUBLE)
    until("it has taken the refusal", lambda: failing.is_cut)
    proxy.pace_ms, refused_at = int(1000 * SLOWEST_PACE), time.monotonic()
    slow.inject(TROUBLE)
    assert stranded.until_dials(1, since=refused_at)[0].opened_at >= refused_at + SLOWEST_PACE / 2


def test_it_is_slow_to_leave_a_replica_that_once_asked_for_patience(stranded: Stranded, proxy: Proxy) -> None:
    stranded.hear_one_last_frame()
    time.sleep(2.1)  # The 2 s that it was asked for lapse, so it looks elsewhere after its own 250 ms.
    began = time.monotonic()
    call = stranded.ask()
    second = stranded.until_dials(2, since=began)[1]
    assert second.opened_at >= began + 1, "the first dial had a head start of half what was asked"
    time.sleep(0.3)
    assert not stranded.stream.is_cut
    stranded.stream.flowing.set()
    assert stranded.client.answer(call)["state"] == "waiting"
    assert len(stranded.stream.arrivals) == 1
