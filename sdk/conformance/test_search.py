"""How soon an SDK finds the one gateway of ten that serves, and what it does when a link is merely thin."""

import contextlib
import socket
import statistics
import threading
import time
from collections.abc import Iterator

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from rig import Cluster, Proxy, Sdk, Stream, unavailable, until


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[Proxy]:
    proxy = Proxy([cluster.endpoints[0]] * 10)
    yield proxy
    proxy.close()


def time_a_round(proxy: Proxy, after: int) -> float:
    """Returns when nine different addresses had been tried."""

    def ninth() -> float | None:
        first_tries = {stream.endpoint: stream.opened_at for stream in reversed(proxy.streams[after:])}
        return sorted(first_tries.values())[8] if len(first_tries) >= 9 else None

    return until("it has gone round", ninth)


@pytest.mark.parametrize(("role", "on_paper"), [("worker", 0.8), ("client", 2.0)])
def test_dark_addresses_do_not_hold_up_a_round(sdk: Sdk, proxy: Proxy, role: str, on_paper: float) -> None:
    sdk.keepalive_timeout = None
    proxy.on_request = lambda stream, request: False
    if role == "worker":
        sdk.worker()
    else:
        sdk.client().send("get_job", key="k")
    until("it has begun", lambda: proxy.streams)
    assert on_paper / 2 < time_a_round(proxy, 0) - proxy.streams[0].opened_at < on_paper + 1.5


def test_a_round_of_forty_dark_addresses_takes_no_longer(sdk: Sdk, cluster: Cluster) -> None:
    sdk.keepalive_timeout = None
    with contextlib.closing(Proxy([cluster.endpoints[0]] * 40)) as proxy:
        proxy.on_request = lambda stream, request: False
        sdk.client(proxy.endpoints).send("get_job", key="k")
        until("it has gone round", lambda: len(proxy.streams) >= 40)
        # It is 2.25 s on paper. With the head starts of ten addresses it would be 9.75 s.
        assert 1 < proxy.streams[39].opened_at - proxy.streams[0].opened_at < 6


@pytest.mark.parametrize(("role", "on_paper"), [("worker", 1.5), ("client", 3.0)])
def test_every_address_is_tried_often_whatever_a_gateway_asks(
    sdk: Sdk, proxy: Proxy, role: str, on_paper: float
) -> None:
    proxy.on_reply = lambda stream, reply: [unavailable(60_000) if reply.HasField("welcome") else reply]
    if role == "worker":
        sdk.worker()
    else:
        sdk.client().send("get_job", key="k")
    time_a_round(proxy, 0)
    began, streams = time.monotonic(), len(proxy.streams)
    assert time_a_round(proxy, streams) - began < on_paper + 1.5
    # Nor does it make more attempts than that takes. One address may be tried again, while it has no stream.
    assert len(proxy.streams) <= 11 + 10 * (time.monotonic() - proxy.streams[0].opened_at) // (0.75 * on_paper) + 10


def test_a_slow_greeting_is_taken_and_the_other_attempts_are_closed(sdk: Sdk, proxy: Proxy) -> None:
    sdk.keepalive_timeout = None

    def greet_only_the_first_and_late(stream: Stream, request: pb.Request) -> bool:
        if stream is proxy.streams[0] and request.HasField("hello"):
            until("it has begun two more", lambda: len(proxy.streams) >= 3)
        return stream is proxy.streams[0]

    proxy.on_request = greet_only_the_first_and_late
    sdk.worker()
    until("it claims", lambda: proxy.sent("open_worker"))
    proxy.streams[1].until_cut()


def test_a_greeting_is_taken_however_slow_all_of_them_are(sdk: Sdk, proxy: Proxy) -> None:
    sdk.keepalive_timeout = None

    def greet_late(stream: Stream, request: pb.Request) -> bool:
        time.sleep(2.5 if request.HasField("hello") else 0)
        return True

    proxy.on_request = greet_late
    assert sdk.client().call("get_job", key="k")["code"] == "not_found"


def test_a_process_overlaps_few_attempts_at_one_address(sdk: Sdk, proxy: Proxy) -> None:
    sdk.keepalive_timeout = None
    proxy.on_request = lambda stream, request: False
    process = sdk.client(proxy.endpoints[:2])
    began = time.monotonic()
    for client in range(40):
        process.send("get_job", key="k", client=client)
    until("each has made an attempt", lambda: len(proxy.streams) >= 40)
    time.sleep(0.7)
    # None can have run out of time yet. Overlapping would make over 100, and ends once each address has 16.
    assert sum(stream.opened_at < began + 2 for stream in proxy.streams) <= 40 + 2 * 16


def test_a_shared_search_is_slow_until_the_gateway_has_news(sdk: Sdk, proxy: Proxy) -> None:
    sdk.learns = False
    notice = unavailable(search_spacing_ms=8000)
    # Whatever the real gateway says, and however often it changes its mind.
    proxy.on_reply = lambda stream, reply: [notice]
    sdk.client().send("get_job", key="k")
    until("it is greeted", lambda: any(stream.replies for stream in proxy.streams))
    assert proxy.sent("hello")[0].shares_search
    time.sleep(1.5)
    assert len(proxy.streams) < 9
    began, streams = time.monotonic(), len(proxy.streams)
    notice = unavailable()
    for stream in proxy.streams:
        stream.inject(notice)
    assert time_a_round(proxy, streams) - began < 2.25 + 1.5


@pytest.mark.parametrize("role", ["worker", "client"])
def test_one_that_finds_a_gateway_in_a_shared_search_says_so(sdk: Sdk, proxy: Proxy, role: str) -> None:
    if role == "worker":
        sdk.worker()
    else:
        sdk.client().call("get_job", key="k")
    old = proxy.until_stream_with("session_opened" if role == "worker" else "problem")
    real = proxy.received("welcome")[0].welcome
    other = pb.Reply(welcome=pb.Welcome(cluster=real.cluster, lineage=real.lineage, gateway="another"))
    proxy.on_reply = lambda stream, reply: [] if stream is old else [other if reply.HasField("welcome") else reply]
    old.inject(unavailable(search_spacing_ms=100))
    old.until_cut()
    assert old.sent("moved")


@pytest.mark.parametrize("role", ["worker", "client"])
def test_in_a_shared_search_it_tries_what_the_crowd_cannot_reach_and_says_what_it_can(
    sdk: Sdk, proxy: Proxy, role: str
) -> None:
    sdk.learns = False
    notice = unavailable(search_spacing_ms=8000)
    notice.unavailable.watched.addresses.extend(proxy.endpoints[2:])
    proxy.on_reply = lambda stream, reply: [notice] if reply.id == 0 else []
    if role == "worker":
        sdk.worker()
    else:
        sdk.client().send("get_job", key="k")

    def reports() -> list[str]:
        return [reached.address for reached in proxy.sent("reached")]

    # At the spacing, it would come back to an address only after all the others.
    until("it has kept trying both", lambda: all(reports().count(each) >= 3 for each in proxy.endpoints[:2]))
    first_round = 10 if role == "worker" else 1
    assert sum(stream.endpoint in proxy.endpoints[2:] for stream in proxy.streams) <= first_round + 8


def test_it_learns_addresses_from_a_gateway_that_cannot_serve(sdk: Sdk, proxy: Proxy) -> None:
    given, listing = proxy.endpoints[0], unavailable()
    listing.unavailable.addresses.extend(proxy.endpoints[:2])
    proxy.on_reply = lambda stream, reply: [listing if stream.endpoint == given else reply]
    sdk.learns = True
    assert sdk.client([given]).call("get_job", key="k")["code"] == "not_found"


def test_a_worker_comes_to_dial_the_gateway_whose_silent_stream_it_keeps(sdk: Sdk, proxy: Proxy) -> None:
    sdk.keepalive_timeout = 1

    def list_the_proxy(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if reply.HasField("welcome"):
            reply.welcome.addresses[:] = proxy.endpoints[:2]
        return [] if reply.HasField("addresses") else [reply]

    proxy.on_reply = list_the_proxy
    sdk.worker(endpoints=proxy.endpoints[:2])
    old = proxy.until_stream_with("session_opened")
    proxy.on_request = lambda stream, request: stream.endpoint == old.endpoint
    old.go_silent_after()
    began = time.monotonic()
    proxy.until_stream_with("session_opened", other_than=old)
    # It would give the stream up after 30 s.
    assert time.monotonic() - began < 20


def test_a_call_in_flight_is_given_up_in_time_though_pings_have_slowed(sdk: Sdk, proxy: Proxy, name: str) -> None:
    sdk.keepalive_timeout = None
    process = sdk.client()
    keys = [process.call("enqueue", queue=name, payload=1, client=client)["key"] for client in range(3)]
    for client, key in enumerate(keys):
        process.send("get_job", key=key, wait="finished", client=client)
    until("the calls are in flight", lambda: {get.key for get in proxy.sent("get_job")} == set(keys))
    streams = [proxy.stream_that_read(key) for key in keys]
    proxy.on_request = lambda stream, request: False
    proxy.on_reply = lambda stream, reply: []
    began = time.monotonic()
    for stream in streams:
        stream.go_silent_after(unavailable())
    # The ping goes after 1 s, and has 0.9 s.
    times = [stream.until_cut() - began for stream in streams]
    assert statistics.median(times) < 2.8, times


@pytest.mark.parametrize("role", ["worker", "client"])
def test_a_gateway_that_only_greets_is_left_for_one_that_begins_to_serve(sdk: Sdk, proxy: Proxy, role: str) -> None:
    # The third stream that falls silent then has 12 s of patience.
    sdk.keepalive_timeout, sdk.learns = 2, False
    mute, other = proxy.endpoints[:2]
    request, answer = ("open_worker", "session_opened") if role == "worker" else ("get_job", "problem")

    def only_greet(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if stream.endpoint == mute and reply.HasField("welcome"):
            reply.welcome.gateway = "mute"
            stream.go_silent_after(reply)
        return [reply]

    def is_patient() -> bool:
        return sum(bool(stream.sent(request)) for stream in proxy.streams) >= 3

    proxy.on_reply = only_greet
    proxy.on_request = lambda stream, sent: sent.HasField("hello") if stream.endpoint == mute else is_patient()
    if role == "worker":
        sdk.worker(endpoints=[mute, other])
    else:
        sdk.client([mute, other]).send("get_job", key="k")
    until("it has left two streams in vain", is_patient)
    began = time.monotonic()
    assert proxy.until_stream_with(answer).endpoint == other
    # It is 2.75 s on paper.
    assert time.monotonic() - began < 8


@contextlib.contextmanager
def thin_link(endpoint: str, bytes_per_second: int, first_words_take: float = 0) -> Iterator[str]:
    """An address that leads to the endpoint, at this rate in each direction of each connection."""

    def pump(source: socket.socket, sink: socket.socket) -> None:
        time.sleep(first_words_take)
        with source, contextlib.suppress(OSError):
            while data := source.recv(bytes_per_second // 50):
                time.sleep(len(data) / bytes_per_second)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        host, port = endpoint.split(":")
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.socket()
                # Or the gateway's socket would take in a whole payload at once, as it does only on loopback.
                far.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
                far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
                far.connect((host, int(port)))
                for ends in (near, far), (far, near):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def test_a_payload_that_takes_longer_than_any_timeout_gets_through(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, name: str
) -> None:
    sdk.learns = False
    payload = {"text": "", "padding": "x" * 900_000}
    with thin_link(cluster.endpoints[0], 300_000) as endpoint:
        worker, client = sdk.worker(endpoints=[endpoint]), sdk.client([endpoint])
        upwards = client.send("enqueue", queue=f"{name}-unserved", payload=payload)
        worker.until_said("started", control.enqueue(name, payload).key)
        assert client.answer(upwards).get("state") == "waiting"


def test_a_payload_gets_through_though_new_streams_are_slow_to_open(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, name: str
) -> None:
    """Only its own progress can show that the gateway is alive."""
    sdk.learns = False
    payload = {"text": "", "padding": "x" * 900_000}
    with thin_link(cluster.endpoints[0], 180_000, first_words_take=1.8) as endpoint:
        worker, client = sdk.worker(endpoints=[endpoint]), sdk.client([endpoint])
        upwards = client.send("enqueue", queue=f"{name}-unserved", payload=payload)
        worker.until_said("started", control.enqueue(name, payload).key)
        assert client.answer(upwards).get("state") == "waiting"


def test_heartbeats_are_read_during_a_download_that_outlasts_the_lease(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, name: str
) -> None:
    sdk.learns = False
    with thin_link(cluster.endpoints[0], 100_000) as endpoint:
        sdk.worker(endpoints=[endpoint])
        payload = {"text": "", "padding": "x" * 900_000}
        job = control.enqueue(name, payload, at_most_once=True, wait="finished")
    assert job.state == "succeeded"


def test_a_gateway_waits_for_a_frame_that_takes_over_ten_seconds_to_arrive(cluster: Cluster, name: str) -> None:
    with (
        thin_link(cluster.endpoints[0], 60_000) as endpoint,
        gavel.Client([endpoint], fixed_endpoints=True, keepalive_timeout=60, deadline=30) as client,
    ):
        assert client.enqueue(name, "x" * 700_000).state == "waiting"
