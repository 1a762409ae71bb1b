"""How an SDK holds back when a replica tells it that it is one of a crowd."""

import time
from collections.abc import Callable

import pytest

from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import Agent, Proxy, Sdk, Stream, until

SLOWEST_PACE = 2.0
HEAD_START_IN_CROWD = 1.5
LONGEST_FIRST_PAUSE = 3.0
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

    def send_away(self) -> float:
        """Leaves it searching, with a call waiting. Returns when that began."""
        began = time.monotonic()
        self.stream.inject(TROUBLE)
        until("it has left", lambda: self.stream.is_cut)
        self.ask()
        return began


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


def test_a_frame_with_a_firm_pace_does_not_end_a_hold(stranded: Stranded, proxy: Proxy) -> None:
    proxy.pace_ms, proxy.is_pace_firm = int(1000 * SLOWEST_PACE), True
    stranded.hear_one_last_frame()
    began = time.monotonic()
    call = stranded.ask()
    stranded.until_frames(1)
    stranded.ask()
    stranded.stream.flowing.set()
    stranded.client.answer(call)
    went, _ = stranded.until_frames(2)[1]
    assert went >= began + SLOWEST_PACE


def time_to_redial(client: Agent, proxy: Proxy, name: str, ending: str) -> float:
    """Ends the client's stream, and returns once it has been served on another."""
    stream, began = proxy.until_stream_with("job"), time.monotonic()
    if ending == "leave":
        stream.inject(TROUBLE)
        until("it has left", lambda: stream.is_cut)
    else:
        stream.cut()
    client.call("get_job", key=name)
    proxy.until_stream_with("job", other_than=stream)
    return min(dial.opened_at for dial in proxy.streams if dial.opened_at > began) - began


@pytest.mark.parametrize("ending", ["break", "leave"])
def test_only_after_a_firm_pace_is_there_a_pause_before_the_first_dial(
    sdk: Sdk, proxy: Proxy, name: str, ending: str
) -> None:
    proxy.pace_ms = int(1000 * SLOWEST_PACE)
    client = sdk.client()
    client.call("enqueue", key=name, queue=name, payload=1)
    gaps = sorted(time_to_redial(client, proxy, name, ending) for _ in range(15))
    assert gaps[-4] < LONGEST_FIRST_PAUSE / 3

    proxy.is_pace_firm = True
    client.call("get_job", key=name)
    # Two pauses in three are this long, so chance fails it once in three billion runs.
    for _ in range(20):
        gap = time_to_redial(client, proxy, name, ending)
        assert gap < LONGEST_FIRST_PAUSE + 2
        if gap >= LONGEST_FIRST_PAUSE / 3:
            return
    pytest.fail("it always dialled again at once")


def test_pauses_grow_with_the_size_of_the_round(sdk: Sdk, proxy: Proxy, name: str) -> None:
    stranded = Stranded(sdk, proxy, name, replicas=3)
    proxy.on_request = lambda stream, request: True
    proxy.on_reply = lambda stream, reply: [TROUBLE]
    began = stranded.send_away()

    def times(endpoint: str) -> list[float]:
        return [dial.opened_at for dial in stranded.dials(since=began) if dial.endpoint == endpoint]

    until("it has dialled each 8 times", lambda: all(len(times(endpoint)) >= 8 for endpoint in proxy.endpoints))
    for endpoint in proxy.endpoints:
        assert times(endpoint)[7] - times(endpoint)[6] >= 3 * 0.4 / 2


def test_in_a_crowd_it_is_slow_to_dial_again_and_to_give_up(stranded: Stranded, proxy: Proxy) -> None:
    proxy.patience_ms, proxy.is_crowded = 250, True
    stranded.hear_one_last_frame()
    began = time.monotonic()
    stranded.ask()
    first, second = stranded.until_dials(2, since=began)[:2]
    assert second.opened_at >= began + HEAD_START_IN_CROWD
    assert not first.is_cut
    until("it has given the stream up", lambda: stranded.stream.is_cut)
    assert time.monotonic() >= began + 3


def test_in_a_crowd_it_stands_back_once_when_a_replica_is_out_of_reach(sdk: Sdk, proxy: Proxy, name: str) -> None:
    stranded = Stranded(sdk, proxy, name, replicas=3)
    proxy.patience_ms, proxy.is_crowded = 250, True
    dial = stranded.until_dials(1, since=stranded.send_away())[0]

    def gap_after(fail: Callable[[Stream], None]) -> float:
        nonlocal dial
        failed_at = time.monotonic()
        fail(dial)
        dial = stranded.until_dials(1, since=failed_at)[0]
        return dial.opened_at - failed_at

    gap_after(lambda dial: dial.inject(TROUBLE))  # This one was reached, and so does not count.
    assert gap_after(Stream.cut) >= HEAD_START_IN_CROWD / 2
    assert sum(gap_after(Stream.cut) for _ in range(3)) < 3 * HEAD_START_IN_CROWD / 2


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
