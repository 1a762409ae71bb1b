"""When a stream moves to another replica, and when it stays."""

import time

import pytest

from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import Agent, Cluster, Proxy, Sdk, Stream, until


def connect(sdk: Sdk, proxy: Proxy, name: str) -> tuple[Agent, Stream]:
    client = sdk.client()
    client.call("enqueue", key=name, queue=name, payload=1)
    return client, proxy.until_stream_with("job")


def test_it_leaves_a_paused_replica(sdk: Sdk, cluster: Cluster, proxy: Proxy, name: str) -> None:
    proxy.patience_ms = 250
    client, first = connect(sdk, proxy, name)
    with cluster.paused(first.replica):
        began = time.monotonic()
        assert client.call("enqueue", queue=name, payload=1)["state"] == "waiting"
        assert time.monotonic() - began < 5


def test_it_is_as_patient_as_the_replica_asks(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client, stream = connect(sdk, proxy, name)
    streams = len(proxy.streams)
    stream.flowing.clear()
    call = client.send("enqueue", queue=name, payload=1)
    time.sleep(0.8)
    stream.flowing.set()
    assert client.answer(call)["state"] == "waiting"
    assert len(proxy.streams) == streams


def test_it_stays_if_the_old_stream_speaks_before_a_new_one_is_welcomed(sdk: Sdk, proxy: Proxy, name: str) -> None:
    proxy.patience_ms = 250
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


@pytest.mark.parametrize("why", [None, types.Problem(code=types.CODE_NO_QUORUM)], ids=["balance", "trouble"])
def test_a_waiting_call_follows_when_it_is_sent_away(
    sdk: Sdk, proxy: Proxy, name: str, why: types.Problem | None
) -> None:
    client, stream = connect(sdk, proxy, name)
    waiting = client.send("get_job", key=name, wait="finished")
    until("the call is waiting", lambda: proxy.sent("get_job"))
    stream.inject(pb.Reply(leave=pb.Leave(problem=why)))
    until("the call is sent again", lambda: len(proxy.sent("get_job")) > 1)
    client.call("cancel_job", key=name)
    assert client.answer(waiting)["state"] == "cancelled"


def test_it_goes_where_it_is_told_that_there_is_room(sdk: Sdk, cluster: Cluster, proxy: Proxy, name: str) -> None:
    # Left to itself, it would try the replica that it has just left last of all.
    client, stream = connect(sdk, proxy, name)
    stream.inject(pb.Reply(leave=pb.Leave(address=proxy.endpoints[cluster.endpoints.index(stream.replica)])))
    until("it has left", lambda: stream.is_cut)
    client.call("get_job", key=name)
    assert proxy.until_stream_with("job", other_than=stream).replica == stream.replica


def test_it_stops_offering_to_move_if_it_never_gets_where_it_is_sent(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client, stream = connect(sdk, proxy, name)

    def is_movable_after(leave: pb.Leave) -> bool:
        nonlocal stream
        stream.inject(pb.Reply(leave=leave))
        until("it has left", lambda: stream.is_cut)
        client.call("get_job", key=name)
        stream = proxy.until_stream_with("job", other_than=stream)
        return stream.requests[0].hello.movable

    assert [is_movable_after(pb.Leave(address="unknown:1")) for _ in range(3)] == [True, True, False]
    assert is_movable_after(pb.Leave(problem=types.Problem(code=types.CODE_NO_QUORUM)))
