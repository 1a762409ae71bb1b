"""What an SDK does when its gateway asks for less traffic."""

import statistics
import time

import gavel
from rig import Agent, Proxy, Sdk, Stream, until


def stream_that_asks(
    process: Agent, proxy: Proxy, client: int = 0, frame_spacing_ms: int = 0, ping_after_ms: int = 0
) -> Stream:
    """The client's stream, once it has heard a frame with these figures."""
    while True:
        stream = proxy.stream_that_read(process.call("get_job", key=gavel.new_key(), client=client)["key"])
        if (stream.frame_spacing_ms, stream.ping_after_ms) == (frame_spacing_ms, ping_after_ms):
            return stream
        stream.frame_spacing_ms = frame_spacing_ms
        stream.ping_after_ms = ping_after_ms


def test_frames_are_spaced_out_only_while_the_gateway_asks_and_by_at_most_a_second(sdk: Sdk, proxy: Proxy) -> None:
    client = sdk.client()
    stream = stream_that_asks(client, proxy, frame_spacing_ms=60_000)
    before = stream.request_frames
    began = time.monotonic()
    calls = []
    for _ in range(30):
        calls.append(client.send("get_job", key=gavel.new_key()))
        time.sleep(0.05)
    assert {client.answer(call)["code"] for call in calls} == {"not_found"}
    elapsed = time.monotonic() - began
    assert stream.request_frames - before <= 1 + elapsed and elapsed < 5

    assert stream_that_asks(client, proxy, frame_spacing_ms=0) is stream
    began = time.monotonic()
    for _ in range(5):
        client.call("get_job", key=gavel.new_key())
    assert time.monotonic() - began < 3


def test_a_ping_does_not_wait_for_the_spacing(sdk: Sdk, proxy: Proxy) -> None:
    sdk.keepalive_timeout = None
    process = sdk.client()

    def time_to_ping(client: int) -> float:
        stream = stream_that_asks(process, proxy, client, frame_spacing_ms=1000)
        time.sleep(1)
        stream.flowing.clear()
        began = time.monotonic()
        process.send("get_job", key="k", client=client)
        return until("it has pinged", lambda: max(stream.pinged_at - began, 0))

    times = [time_to_ping(client) for client in range(3)]
    assert statistics.median(times) < 0.9, times


def test_a_congested_gateway_may_be_silent_for_longer(sdk: Sdk, proxy: Proxy) -> None:
    sdk.keepalive_timeout = None
    client = sdk.client()
    old = stream_that_asks(client, proxy, frame_spacing_ms=500)
    streams = len(proxy.streams)
    old.flowing.clear()
    began = time.monotonic()
    assert client.call("get_job", key=gavel.new_key())["code"] == "not_found"
    # The slack is 1 s.
    assert 1 < proxy.streams[streams].opened_at - began < 5


def test_after_a_congested_gateway_attempts_are_spread_out_and_have_longer(sdk: Sdk, proxy: Proxy) -> None:
    sdk.keepalive_timeout = None
    process = sdk.client()
    clients = range(12)
    old = [stream_that_asks(process, proxy, client, frame_spacing_ms=500) for client in clients]
    proxy.on_request = lambda stream, request: False
    streams = len(proxy.streams)
    began = time.monotonic()
    for client in clients:
        process.send("get_job", key="k", client=client)
        old[client].cut()
    until("each has made an attempt", lambda: len(proxy.streams) >= streams + len(clients))
    attempts = proxy.streams[streams:][: len(clients)]
    # Each waits for up to the slack, which is 1 s, so chance fails this less than once in a million runs.
    assert attempts[-1].opened_at - began > 0.3
    assert statistics.median(attempt.until_cut() - attempt.opened_at for attempt in attempts) > 1.5


def test_an_idle_crowd_comes_back_slowly_and_a_caller_at_once(sdk: Sdk, proxy: Proxy) -> None:
    process = sdk.client()
    old = [stream_that_asks(process, proxy, client, ping_after_ms=1000) for client in range(12)]
    streams = len(proxy.streams)
    began = time.monotonic()
    for stream in old:
        stream.cut()
    time.sleep(3)
    # Each waits for up to 32 s, so chance fails this less than once in a million runs.
    assert sum(stream.opened_at < began + 3 for stream in proxy.streams[streams:]) < 10
    for client in range(12):
        assert process.call("get_job", key="k", client=client)["code"] == "not_found"
    assert time.monotonic() - began < 15


def test_a_ping_that_is_put_off_does_not_put_off_giving_up(sdk: Sdk, proxy: Proxy) -> None:
    sdk.keepalive_timeout = None
    process = sdk.client()
    old = [stream_that_asks(process, proxy, client, ping_after_ms=1000) for client in range(3)]
    proxy.on_request = lambda stream, request: False
    began = time.monotonic()
    for client, stream in enumerate(old):
        stream.flowing.clear()
        process.send("get_job", key="k", client=client)
    # The ping goes after 1 s, and has 0.9 s.
    times = [stream.until_cut() - began for stream in old]
    assert 1.5 < statistics.median(times) < 2.8 and max(times) < 6, times
