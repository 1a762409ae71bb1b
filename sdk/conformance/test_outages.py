"""What an SDK does while every gateway is unavailable."""

import time
from pathlib import Path

import gavel
from gavel.v1 import exchange_pb2 as pb
from rig import Proxy, Sdk, Stream, unavailable, until

SPREAD_MS = 500


class Outage:
    """Every gateway says that it is unavailable, until the test has one welcome a stream."""

    def __init__(self, proxy: Proxy, stream_with: str) -> None:
        self._proxy = proxy
        self.stream = proxy.until_stream_with(stream_with)
        self._earlier_streams = len(proxy.streams)
        self._began = time.monotonic()
        proxy.on_reply = lambda stream, reply: [unavailable(SPREAD_MS) if reply.HasField("welcome") else reply]
        self.stream.inject(unavailable(SPREAD_MS))

    def probes(self) -> list[Stream]:
        return self._proxy.streams[self._earlier_streams :]

    def end(self) -> None:
        self.stream.inject(self.stream.replies[0])

    def assert_calm(self) -> None:
        """It has kept its stream, and has made few probes, which said nothing but hello and have been closed."""
        probes = self.probes()
        # A round of three takes at least three quarters of 1.5 s.
        assert len(probes) <= 3 + 3 * ((time.monotonic() - self._began) // 1.125)
        assert all(request.HasField("hello") for probe in probes for request in probe.requests)
        until("the probes are closed", lambda: all(probe.is_cut for probe in probes))
        assert not self.stream.is_cut


def test_a_worker_probes_slowly_and_then_claims_again_on_the_same_stream(
    sdk: Sdk, proxy: Proxy, control: gavel.Client, name: str, tmp_path: Path
) -> None:
    worker = sdk.worker()
    proxy.until_declared()
    held = control.enqueue(name, {"text": "", "gate": str(tmp_path / "gate")}).key
    worker.until_said("started", held)
    outage = Outage(proxy, "session_opened")
    claims = len(outage.stream.sent("open_worker"))
    time.sleep(3)
    until("it has probed", outage.probes)
    outage.assert_calm()
    assert len(outage.stream.sent("open_worker")) == claims

    outage.end()
    until("it claims again", lambda: len(outage.stream.sent("open_worker")) > claims)
    (tmp_path / "gate").touch()
    assert control.get_job(held, wait="finished").attempts == 1
    outage.assert_calm()
    assert worker.said("started") == [held]


def test_idle_clients_probe_as_slowly(sdk: Sdk, proxy: Proxy) -> None:
    """Each one's waits are left to chance, so a dozen are counted together."""
    process = sdk.client()
    keys = [process.call("get_job", key=gavel.new_key(), client=client)["key"] for client in range(12)]
    streams = [proxy.stream_that_read(key) for key in keys]
    before, began = len(proxy.streams), time.monotonic()
    proxy.on_reply = lambda stream, reply: [unavailable(SPREAD_MS) if reply.HasField("welcome") else reply]
    for stream in streams:
        stream.inject(unavailable(SPREAD_MS))
    time.sleep(4)
    probes = proxy.streams[before:]
    # The limits on the waits are 0.5 s and then 1 s, which makes two probes a second. Without the doubling it is four.
    assert 0 < len(probes) <= len(streams) * 2.8 * (time.monotonic() - began)
    assert all(request.HasField("hello") for probe in probes for request in probe.requests)
    until("the probes are closed", lambda: all(probe.is_cut for probe in probes))
    assert not any(stream.is_cut for stream in streams)


def test_a_provisional_outage_puts_off_the_search_but_not_for_long(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client = sdk.client()
    client.call("enqueue", key=name, queue=name, payload=1)
    old = proxy.until_stream_with("job")
    streams, began = len(proxy.streams), time.monotonic()

    def has_looked() -> bool:
        old.inject(unavailable(is_provisional=True))
        return len(proxy.streams) > streams

    until("it looks elsewhere, however often it is told not to", has_looked)
    assert 0.7 < proxy.streams[streams].opened_at - began < 3
    until("it has moved", lambda: old.is_cut)
    assert client.call("get_job", key=name)["state"] == "waiting"


def test_calls_are_held_while_the_outage_is_provisional(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client = sdk.client()
    client.call("enqueue", key=name, queue=name, payload=1)
    proxy.on_reply = lambda stream, reply: [unavailable() if reply.HasField("welcome") else reply]
    proxy.until_stream_with("job").inject(unavailable(is_provisional=True))
    time.sleep(0.5)
    hasty = client.call("get_job", key=name, deadline_ms=500)
    assert (hasty.get("kind"), hasty.get("code")) == ("refused", "recovering")


def test_new_calls_are_held_and_those_in_flight_are_still_answered(
    sdk: Sdk, proxy: Proxy, control: gavel.Client, name: str
) -> None:
    client = sdk.client()
    client.call("enqueue", key=name, queue=name, payload=1)
    in_flight = client.send("get_job", key=name, wait="finished")
    until("the call is in flight", lambda: proxy.sent("get_job"))
    outage = Outage(proxy, "job")
    until("it has heard of the outage", outage.probes)

    patient = [client.send("enqueue", key=f"{name}-{number}", queue=name, payload=1) for number in range(50)]
    hasty = client.call("enqueue", queue=name, payload=1, deadline_ms=1500)
    assert (hasty["kind"], hasty["code"]) == ("refused", "recovering")
    control.cancel_job(name)
    assert client.answer(in_flight)["state"] == "cancelled"
    assert len(proxy.sent("submit_job")) == 1

    outage.end()
    assert {client.answer(call)["state"] for call in patient} == {"waiting"}
    assert len(outage.stream.sent("submit_job")) == 1 + len(patient)
    assert len(proxy.sent("get_job")) == 1
    outage.assert_calm()


def test_a_call_in_flight_that_gets_no_answer_is_in_doubt(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client = sdk.client()
    client.call("enqueue", queue=name, payload=1)
    proxy.on_request = lambda stream, request: request.HasField("hello")
    call = client.send("enqueue", queue=name, payload=1, deadline_ms=1500)
    until("the call is in flight", lambda: len(proxy.sent("submit_job")) == 2)
    Outage(proxy, "job")
    assert client.answer(call)["kind"] == "unknown"


def test_it_bears_a_longer_silence_just_after_an_outage(sdk: Sdk, proxy: Proxy) -> None:
    sdk.keepalive_timeout = None
    sdk.worker()
    proxy.until_stream_with("session_opened")
    welcome = proxy.received("welcome")[0]
    # Whichever stream it has, or moves to, is unavailable from now on.
    proxy.on_reply = lambda stream, reply: [unavailable(SPREAD_MS)]
    for stream in proxy.streams:
        stream.inject(unavailable(SPREAD_MS))
    time.sleep(3)
    own = max((stream for stream in proxy.streams if not stream.is_cut), key=lambda stream: stream.pings)
    began = time.monotonic()
    own.go_silent_after(welcome)
    # An attempt may have been on its way, and the rest of its round too.
    until("it looks elsewhere", lambda: proxy.streams[-1].opened_at > began + 1.5)
    assert sum(began < stream.opened_at < began + 1.5 for stream in proxy.streams) <= 3


def test_it_moves_to_the_first_gateway_that_recovers(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client = sdk.client()
    client.call("enqueue", key=name, queue=name, payload=1)
    old = proxy.until_stream_with("job")
    recovered: list[str] = []

    def answer(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        return [reply if stream.endpoint in recovered else unavailable()]

    proxy.on_reply = answer
    call = client.send("get_job", key=name)
    until("the call is refused", lambda: proxy.sent("get_job"))
    streams = len(proxy.streams)
    until("it has gone round", lambda: len(proxy.streams) >= streams + 3)

    recovered.append(next(endpoint for endpoint in proxy.endpoints if endpoint != old.endpoint))
    began = time.monotonic()
    assert client.answer(call)["state"] == "waiting"
    assert time.monotonic() - began < 5
    until("the old stream is closed", lambda: old.is_cut)
