"""When a stream moves to another gateway, and when it stays.

A busy machine can delay any one trial, so a tight limit on time is for the median of several, and a loose one for each.
"""

import statistics
import time

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from rig import GO_AWAY, Agent, Cluster, Proxy, Sdk, Stream, unavailable, until
from rig.marks import pauses_replicas


def connect(sdk: Sdk, proxy: Proxy, name: str) -> tuple[Agent, Stream]:
    client = sdk.client()
    client.call("enqueue", key=name, queue=name, payload=1)
    return client, proxy.until_stream_with("job")


@pauses_replicas
def test_it_leaves_a_paused_replica(sdk: Sdk, cluster: Cluster, proxy: Proxy, name: str) -> None:
    sdk.keepalive_timeout = None
    client, first = connect(sdk, proxy, name)
    with cluster.paused(first.gateway):
        began = time.monotonic()
        assert client.call("enqueue", queue=name, payload=1)["state"] == "waiting"
        assert time.monotonic() - began < 5


@pytest.mark.parametrize("fault", ["silent", "unavailable", "cut"])
def test_it_soon_leaves_a_gateway_for_one_that_serves(sdk: Sdk, proxy: Proxy, fault: str) -> None:
    sdk.keepalive_timeout = None
    process = sdk.client()

    def time_to_read(client: int, key: str) -> float:
        began = time.monotonic()
        assert process.call("get_job", key=key, client=client)["code"] == "not_found"
        return time.monotonic() - began

    def time_to_move(client: int) -> tuple[float, float]:
        """Also the time of a call with no fault, on a stream that is open."""
        time_to_read(client, gavel.new_key())
        round_trip = time_to_read(client, key := gavel.new_key())
        old = proxy.stream_that_read(key)
        proxy.on_request = lambda stream, request: stream is not old or refuse(request)

        def refuse(request: pb.Request) -> bool:
            if fault == "silent":
                old.flowing.clear()
            elif fault == "unavailable":
                old.inject(unavailable(), pb.Reply(id=request.id, problem=unavailable().unavailable.problem))
            else:
                old.cut()
            return False

        return time_to_read(client, gavel.new_key()), round_trip

    times = [time_to_move(client) for client in range(7)]
    # The dial, the greeting and the call take as long as the machine needs. The rest is the SDK's own waiting.
    assert statistics.median(move - 3 * round_trip for move, round_trip in times) < 0.45, times
    assert max(move for move, _ in times) < 5, times


def test_calls_with_short_deadlines_do_not_hide_a_silence(sdk: Sdk, proxy: Proxy, name: str) -> None:
    sdk.keepalive_timeout = 1
    client, old = connect(sdk, proxy, name)
    old.flowing.clear()
    assert client.call("get_job", key=name, deadline_ms=100)["kind"] == "unknown"
    proxy.until_stream_with("welcome", other_than=old)


def test_it_bears_a_silence_that_is_shorter_than_its_keepalive_timeout(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client, stream = connect(sdk, proxy, name)
    streams = len(proxy.streams)
    stream.flowing.clear()
    call = client.send("enqueue", queue=name, payload=1)
    time.sleep(0.8)
    stream.flowing.set()
    assert client.answer(call)["state"] == "waiting"
    assert len(proxy.streams) == streams


def test_it_stays_if_the_old_stream_speaks_before_a_new_one_is_welcomed(sdk: Sdk, proxy: Proxy, name: str) -> None:
    sdk.keepalive_timeout = None
    client, old = connect(sdk, proxy, name)

    def wake_the_old_stream(stream: Stream, request: pb.Request) -> bool:
        if stream is not old:
            old.flowing.set()
        return stream is old

    proxy.on_request = wake_the_old_stream
    old.flowing.clear()
    answer = client.call("enqueue", queue=name, payload=1)
    assert (answer["state"], answer["duplicate"]) == ("waiting", False)
    assert [sent.job.key for sent in proxy.sent("submit_job")].count(answer["key"]) == 1
    assert client.call("get_job", key=name)["state"] == "waiting"


def test_with_nowhere_to_go_it_gives_up_a_silent_stream_after_two_seconds(sdk: Sdk, proxy: Proxy, name: str) -> None:
    sdk.keepalive_timeout = None
    client, old = connect(sdk, proxy, name)
    proxy.on_request = lambda stream, request: False
    old.flowing.clear()
    began = time.monotonic()
    call = client.send("get_job", key=name)
    until("it has given up", lambda: old.is_cut)
    # A ping from before may have been the one that went unanswered.
    assert 1.5 < time.monotonic() - began < 6
    proxy.on_request = lambda stream, request: True
    assert client.answer(call)["state"] == "waiting"


def test_with_nowhere_to_go_a_worker_goes_on_sending_heartbeats_on_a_silent_stream(
    sdk: Sdk, proxy: Proxy, control: gavel.Client, name: str
) -> None:
    """So it looks to a worker whose handlers leave it no time to read."""
    sdk.keepalive_timeout = None
    sdk.worker()
    control.enqueue(name, {"text": ""}, wait="finished")
    proxy.on_request = lambda stream, request: not request.HasField("hello")
    time.sleep(0.5)
    old = proxy.until_stream_with("session_opened")
    old.flowing.clear()
    time.sleep(3)
    reports = len(old.sent("worker_report"))
    until("it sends another", lambda: old.is_cut or len(old.sent("worker_report")) > reports)
    assert not old.is_cut


def test_a_long_wait_pings_less_and_less(sdk: Sdk, proxy: Proxy, name: str) -> None:
    sdk.keepalive_timeout = 0.5
    client, _ = connect(sdk, proxy, name)

    def pings() -> int:
        return sum(stream.pings for stream in proxy.streams)

    before = pings()
    assert client.call("get_job", key=name, wait="finished", deadline_ms=4000)["key"] == name
    # They come after 0.25, 0.75, 1.75, 2.75 and 3.75 s. At a steady rate there would be 15.
    assert 1 <= pings() - before <= 8


def test_a_client_whose_calls_are_answered_does_not_ping(sdk: Sdk, proxy: Proxy, name: str) -> None:
    sdk.keepalive_timeout = 1
    client, stream = connect(sdk, proxy, name)
    before = stream.pings
    for _ in range(3):
        client.call("get_job", key=name)
        time.sleep(0.8)
    # On a busy machine, one call may be slow enough to earn a ping.
    assert stream.pings - before <= 1


def test_after_go_away_it_is_served_until_it_has_moved_and_no_call_fails(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client, old = connect(sdk, proxy, name)
    waiting = client.send("get_job", key=name, wait="finished")
    until("the call is waiting", lambda: old.sent("get_job"))

    # The old stream is welcomed again after an outage.
    proxy.on_reply = lambda stream, reply: [unavailable() if stream is not old and reply.HasField("welcome") else reply]
    streams = len(proxy.streams)
    old.inject(GO_AWAY)
    until("it has tried the others", lambda: len(proxy.streams) >= streams + 2)
    assert client.call("enqueue", queue=name, payload=1)["state"] == "waiting"
    assert not old.is_cut and len(old.sent("submit_job")) == 2

    # This one takes effect, and its answer is lost in the move.
    proxy.on_reply = lambda stream, reply: [unavailable()] if stream is not old else [] if reply.job.key else [reply]
    unanswered = client.send("enqueue", key=f"{name}-unanswered", queue=name, payload=1)
    until("it is saved", lambda: any(reply.job.key == f"{name}-unanswered" for reply in old.replies))
    proxy.on_reply = lambda stream, reply: [reply]
    assert (client.answer(unanswered)["state"], client.answer(unanswered)["duplicate"]) == ("waiting", True)
    until("it has left", lambda: old.is_cut)
    client.call("cancel_job", key=name)
    assert client.answer(waiting)["state"] == "cancelled"
    assert proxy.stream_that_read(name).gateway != old.gateway


@pytest.mark.parametrize(("notice", "moves"), [("go_away", 1), ("unavailable", 1), ("go_away", 2)])
def test_a_call_may_finish_on_a_stream_that_was_left(
    sdk: Sdk, proxy: Proxy, name: str, notice: str, moves: int
) -> None:
    client, old = connect(sdk, proxy, name)
    key = f"{name}-late"
    proxy.on_reply = lambda stream, reply: [] if stream is old and reply.job.key == key else [reply]
    late = client.send("enqueue", key=key, queue=name, payload=1)
    answers = until("it is saved", lambda: [reply for reply in old.replies if reply.job.key == key])

    def send_away(stream: Stream) -> Stream:
        stream.inject(GO_AWAY if notice == "go_away" else unavailable())
        return until("it has moved", lambda: None if (now := serving()) is stream else now)

    def serving() -> Stream:
        """It waits for no answer, since a slow disk could use up the second in which calls may finish."""
        probe = gavel.new_key()
        client.send("get_job", key=probe)
        until("it is sent", lambda: any(get.key == probe for get in proxy.sent("get_job")))
        return proxy.stream_that_read(probe)

    time.sleep(1)  # A stream must last so long to reset the backoff.
    stream = old
    for _ in range(moves):
        stream = send_away(stream)
    moved_at = time.monotonic()
    old.inject(*answers)
    assert (client.answer(late)["state"], client.answer(late)["duplicate"]) == ("waiting", False)
    assert [sent.job.key for sent in proxy.sent("submit_job")].count(key) == 1
    assert old.until_cut() - moved_at < 3


def test_behind_one_address_it_moves_only_when_another_gateway_answers(sdk: Sdk, proxy: Proxy, name: str) -> None:
    sdk.learns = False
    client = sdk.client(proxy.endpoints[:1])
    client.call("enqueue", key=name, queue=name, payload=1)
    old = proxy.until_stream_with("job")
    old.inject(GO_AWAY)
    until("it has tried twice", lambda: len(proxy.received("welcome")) >= 3)
    assert not old.is_cut

    proxy.gateways = proxy.gateways[1:]
    until("it has left", lambda: old.is_cut)
    assert client.call("get_job", key=name)["state"] == "waiting"


@pytest.mark.parametrize("fault", ["refuse", "cut", "go_away"])
def test_it_backs_off_from_gateways_that_keep_no_stream(sdk: Sdk, proxy: Proxy, fault: str) -> None:
    def drop(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if fault == "go_away":
            return [reply, GO_AWAY] if reply.HasField("welcome") else [reply]
        if fault == "cut":
            stream.inject(reply)
        stream.cut()
        return []

    proxy.on_reply = drop
    sdk.worker()
    until("it has gone round twice", lambda: len(proxy.streams) >= 6)
    time.sleep(max(proxy.streams[0].opened_at + 3 - time.monotonic(), 0))
    # Three are free, five more have limits under a second, and chance passes the rest once in a million runs.
    attempts = len(proxy.streams)
    assert attempts <= 8 + 6 * (time.monotonic() - proxy.streams[0].opened_at)
