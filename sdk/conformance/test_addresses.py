"""Which addresses an SDK learns from the replicas, and in what order it dials them."""

import socket
import time
from collections.abc import Iterator

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import Agent, Cluster, Proxy, Sdk, Stream, until

TROUBLE = pb.Reply(leave=pb.Leave(problem=types.Problem(code=types.CODE_NO_QUORUM)))


class Doors:
    """The proxy's ports, standing for replicas: each welcome lists those that the test says are members."""

    def __init__(self, proxy: Proxy) -> None:
        self.proxy = proxy
        self.members = list(proxy.endpoints)
        self.listed_as: dict[str, str] = {}
        """How a member advertises itself, if not by its port."""
        self.closed: set[str] = set()
        """These send every new stream away."""
        self._cluster = ""
        proxy.on_reply = self._rewrite

    def welcome(self, stream: Stream) -> pb.Reply:
        members = sorted(self.members, key=lambda member: member != stream.endpoint)
        addresses = [self.listed_as.get(member, member) for member in members]
        return pb.Reply(welcome=pb.Welcome(cluster=self._cluster, addresses=addresses))

    def serving(self, client: Agent) -> Stream:
        """The stream that answers a call now."""
        key = client.call("get_job", key=gavel.new_key())["key"]
        return [s for s in self.proxy.streams if any(request.get_job.key == key for request in s.requests)][-1]

    def until_welcomed_at(self, door: str) -> Stream:
        return until("it has moved", lambda: [s for s in self.proxy.streams if s.endpoint == door and s.replies])[0]

    def after(self, client: Agent, reply: pb.Reply) -> Stream:
        """The stream that answers once the present one has been told to leave."""
        stream = self.serving(client)
        stream.inject(reply)
        until("it has left", lambda: stream.is_cut)
        return self.serving(client)

    def _rewrite(self, stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if not reply.HasField("welcome"):
            return [reply]
        self._cluster = reply.welcome.cluster
        return [TROUBLE if stream.endpoint in self.closed else self.welcome(stream)]


@pytest.fixture
def doors(proxy: Proxy) -> Doors:
    return Doors(proxy)


@pytest.fixture
def voids() -> Iterator[list[str]]:
    """Addresses that never answer. A search that gave each its head start would take over 10 s."""
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(12)]
    yield [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    for listener in listeners:
        listener.close()


def move_to(address: str) -> pb.Reply:
    return pb.Reply(leave=pb.Leave(address=address))


def test_a_replica_lists_itself_first(cluster: Cluster, proxy: Proxy) -> None:
    for door, replica in zip(proxy.endpoints, cluster.endpoints, strict=True):
        with gavel.Client(door, fixed_endpoints=True) as client, pytest.raises(gavel.NotFound):
            client.get_job(gavel.new_key())
        addresses = proxy.streams[-1].replies[0].welcome.addresses
        assert (addresses[0], sorted(addresses)) == (replica, sorted(cluster.endpoints))


def test_all_outlive_the_one_replica_that_they_were_given(sdk: Sdk, cluster: Cluster, name: str) -> None:
    given = cluster.leader()
    client, worker, _ = sdk.client([given]), sdk.worker(endpoints=[given]), sdk.shard(endpoints=[given])
    parts = [{"shard": name, "payload": {}}]
    until("the shard has joined", lambda: client.call("transact", parts=parts).get("state") == "committed")
    worker.until_said("started", client.call("enqueue", queue=name, payload={"text": ""})["key"])
    with cluster.killed(given):
        job = client.call("enqueue", queue=name, payload={"do": "finish", "text": "", "parts": parts}, wait="finished")
        assert (job["state"], job["attempts"]) == ("succeeded", 1)


def test_an_idle_client_follows_as_every_replica_is_replaced(sdk: Sdk, proxy: Proxy, doors: Doors) -> None:
    a, b, c = proxy.endpoints
    doors.members = [a]
    client = sdk.client([a])
    stream = doors.serving(client)
    for old, new in (a, b), (b, c):
        doors.members = [old, new]
        stream.inject(doors.welcome(stream))
        doors.members = [new]
        doors.closed.add(old)
        stream.inject(TROUBLE)
        stream = doors.until_welcomed_at(new)
    assert doors.serving(client).endpoint == c

    # What was given is never forgotten, and what was only learned is.
    before = len(proxy.streams)
    doors.closed = {a, c}
    stream.inject(TROUBLE)
    client.send("get_job", key="k")
    until("it has gone round", lambda: len(proxy.streams) > before + 6)
    assert {stream.endpoint for stream in proxy.streams[before:]} == {a, c}
    doors.members, doors.closed = [a], {c}
    assert doors.serving(client).endpoint == a


def test_with_fixed_endpoints_it_learns_nothing(sdk: Sdk, proxy: Proxy, doors: Doors) -> None:
    a, b, _ = proxy.endpoints
    sdk.learns = False
    client = sdk.client([a])
    assert [doors.after(client, reply).endpoint for reply in (TROUBLE, move_to(b))] == [a, a]
    assert not any(hello.movable for hello in proxy.sent("hello"))


def test_one_endpoint_is_enough_to_be_moved(sdk: Sdk, proxy: Proxy, doors: Doors) -> None:
    a, b, c = proxy.endpoints
    client = sdk.client([a])
    assert [doors.after(client, move_to(door)).endpoint for door in (b, c, b, c, b)] == [b, c, b, c, b]
    assert all(hello.movable for hello in proxy.sent("hello"))


def test_a_move_that_comes_with_the_welcome_is_followed(sdk: Sdk, proxy: Proxy, doors: Doors) -> None:
    a, b, _ = proxy.endpoints
    usual = proxy.on_reply

    def send_on(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        return usual(stream, reply) + ([move_to(b)] if reply.HasField("welcome") and stream.endpoint == a else [])

    proxy.on_reply = send_on
    client = sdk.client([a])
    until("it is where it was sent", lambda: doors.serving(client).endpoint == b)


def test_two_spellings_are_one_replica(sdk: Sdk, proxy: Proxy, doors: Doors) -> None:
    a, b, c = proxy.endpoints
    client = sdk.client([a.replace("127.0.0.1", "localhost")])
    assert [doors.serving(client).endpoint, doors.after(client, move_to(b)).endpoint] == [a, b]
    visited = [doors.after(client, TROUBLE).endpoint for _ in range(12)]
    assert [visited.count(door) for door in (a, b, c)] == [4, 4, 4]


def test_dead_endpoints_do_not_slow_a_failover(sdk: Sdk, proxy: Proxy, doors: Doors) -> None:
    # They refuse the first search at once, and fall silent after it.
    dead = Proxy([proxy.replicas[0]] * 12)
    dead.on_reply = lambda stream, reply: [TROUBLE]
    try:
        client = sdk.client([proxy.endpoints[0], *dead.endpoints])
        doors.serving(client)
        dead.on_request = lambda stream, request: False
        began = time.monotonic()
        for _ in range(3):
            doors.after(client, TROUBLE)
        assert time.monotonic() - began < 5
    finally:
        dead.close()


def test_addresses_that_are_out_of_reach_cost_little(sdk: Sdk, proxy: Proxy, doors: Doors, voids: list[str]) -> None:
    a, b, c = proxy.endpoints
    doors.listed_as, doors.members = dict(zip(proxy.endpoints, voids, strict=False)), [a, b, c, *voids[3:]]
    client = sdk.client([a, b, c])
    assert {doors.after(client, TROUBLE).endpoint for _ in range(3)} == {a, b, c}
    assert doors.after(client, move_to(doors.listed_as[b])).endpoint == b

    began, doors.closed = time.monotonic(), {a, c}
    assert [doors.after(client, TROUBLE).endpoint for _ in range(3)] == [b] * 3
    assert time.monotonic() - began < 4
    doors.closed = set()
    assert [doors.after(client, move_to(voids[-1])).requests[0].hello.movable for _ in range(3)] == [True, True, False]


def test_addresses_that_are_out_of_reach_do_not_hide_a_refusal(sdk: Sdk, proxy: Proxy, doors: Doors) -> None:
    a = proxy.endpoints[0]
    doors.members, doors.listed_as = [a, "127.0.0.1:2"], {a: "127.0.0.1:1"}
    worker = sdk.worker(endpoints=[a])
    stream = proxy.until_stream_with("session_opened")
    proxy.on_reply = lambda stream, reply: [pb.Reply(problem=types.Problem(code=types.CODE_INVALID))]
    stream.cut()
    assert worker.exit() == "refused"
