"""Which addresses an SDK learns from the gateways, and in what order it tries them."""

import socket
import time
from collections.abc import Iterator

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import GO_AWAY, Agent, Cluster, Proxy, Sdk, Stream, until


class Members:
    """The proxy's ports, standing for gateways: each welcome lists what the test says."""

    def __init__(self, proxy: Proxy) -> None:
        self._proxy = proxy
        self.listed = list(proxy.endpoints)
        self.closed: set[str] = set()
        """These end every new stream."""
        proxy.on_reply = self._rewrite

    def serving(self, client: Agent) -> Stream:
        """The stream that answers a call now."""
        return self._proxy.stream_that_read(client.call("get_job", key=gavel.new_key())["key"])

    def until_welcomed_at(self, endpoint: str) -> Stream:
        return until("it has moved", lambda: [s for s in self._proxy.streams if s.endpoint == endpoint and s.replies])[
            0
        ]

    def after_go_away(self, client: Agent) -> Stream:
        """The stream that answers once the present one has been told to go."""
        stream = self.serving(client)
        stream.inject(GO_AWAY)
        until("it has left", lambda: stream.is_cut)
        return self.serving(client)

    def after_a_cut(self, client: Agent) -> Stream:
        self.serving(client).cut()
        return self.serving(client)

    def _rewrite(self, stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        # A replica that has just been held up would otherwise lose its turn. Its welcome follows.
        if reply.WhichOneof("body") in ("addresses", "unavailable"):
            return []
        if not reply.HasField("welcome"):
            return [reply]
        if stream.endpoint in self.closed:
            stream.cut()
        welcome = pb.Welcome(cluster=reply.welcome.cluster, gateway=reply.welcome.gateway, addresses=self.listed)
        return [pb.Reply(welcome=welcome)]


@pytest.fixture
def members(proxy: Proxy) -> Members:
    return Members(proxy)


@pytest.fixture
def voids() -> Iterator[list[str]]:
    """Addresses that never answer. A search that tried them all first would take 3 s."""
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(12)]
    yield [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    for listener in listeners:
        listener.close()


def test_a_replica_lists_every_replica(cluster: Cluster, proxy: Proxy) -> None:
    for endpoint in proxy.endpoints:
        with gavel.Client(endpoint, fixed_endpoints=True) as client, pytest.raises(gavel.NotFound):
            client.get_job(gavel.new_key())
        assert sorted(proxy.received("welcome")[-1].welcome.addresses) == sorted(cluster.endpoints)


def test_all_outlive_the_one_replica_that_they_were_given(sdk: Sdk, cluster: Cluster, name: str) -> None:
    given = cluster.leader()
    client, worker, _ = sdk.client([given]), sdk.worker(endpoints=[given]), sdk.shard(endpoints=[given])
    parts = [{"shard": name, "payload": {}}]
    until("the shard has joined", lambda: client.call("transact", parts=parts).get("state") == "committed")
    worker.until_said("started", client.call("enqueue", queue=name, payload={"text": ""})["key"])
    with cluster.killed(given):
        job = client.call("enqueue", queue=name, payload={"do": "finish", "text": "", "parts": parts}, wait="finished")
        assert (job["state"], job["attempts"]) == ("succeeded", 1)


def test_an_idle_client_follows_as_every_gateway_is_replaced(sdk: Sdk, proxy: Proxy, members: Members) -> None:
    a, b, c = proxy.endpoints
    members.listed = [a]
    client = sdk.client([a])
    stream = members.serving(client)
    for old, new in (a, b), (b, c):
        stream.inject(pb.Reply(addresses=pb.Addresses(addresses=[old, new])))
        members.listed = [new]
        members.closed.add(old)
        stream.cut()
        stream = members.until_welcomed_at(new)
    assert members.serving(client).endpoint == c

    # What was given is never forgotten, and what was only learned is.
    before = len(proxy.streams)
    members.closed = {a, c}
    stream.cut()
    client.send("get_job", key="k")
    until("it has gone round", lambda: len(proxy.streams) > before + 6)
    assert {stream.endpoint for stream in proxy.streams[before:]} == {a, c}
    members.listed = [a]
    members.closed = {c}
    assert members.serving(client).endpoint == a


def test_with_fixed_endpoints_it_learns_nothing(sdk: Sdk, proxy: Proxy, members: Members) -> None:
    sdk.learns = False
    client = sdk.client(proxy.endpoints[:1])
    stream = members.after_a_cut(client)
    before = len(proxy.streams)
    stream.inject(pb.Reply(addresses=pb.Addresses(addresses=proxy.endpoints)), GO_AWAY)
    until("it has looked for another", lambda: len(proxy.streams) >= before + 3)
    assert {stream.endpoint for stream in proxy.streams} == {proxy.endpoints[0]}
    assert members.serving(client) is stream


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_one_endpoint_however_it_is_spelled_is_enough_to_go_round_all(
    sdk: Sdk, proxy: Proxy, members: Members, host: str
) -> None:
    client = sdk.client([proxy.endpoints[0].replace("127.0.0.1", host)])
    visited = [members.after_go_away(client).endpoint for _ in range(6)]
    assert [visited.count(endpoint) for endpoint in proxy.endpoints] == [2, 2, 2]


def test_a_go_away_that_comes_with_the_welcome_is_obeyed(sdk: Sdk, proxy: Proxy, members: Members) -> None:
    a = proxy.endpoints[0]
    usual = proxy.on_reply

    def send_on(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        return usual(stream, reply) + ([GO_AWAY] if reply.HasField("welcome") and stream.endpoint == a else [])

    proxy.on_reply = send_on
    client = sdk.client([a])
    until("it has moved", lambda: members.serving(client).endpoint != a)


def test_a_go_away_can_name_the_gateway_to_try_first(sdk: Sdk, proxy: Proxy, members: Members) -> None:
    a, b, c = proxy.endpoints
    client = sdk.client([a])
    # Left to itself, it would go round all three.
    for destination in (b, a, c, a):
        old = members.serving(client)
        old.inject(pb.Reply(go_away=pb.GoAway(try_first=destination)))
        until("it has moved", lambda old=old: old.is_cut)  # type: ignore[misc]
        assert members.serving(client).endpoint == destination


def test_dead_endpoints_do_not_slow_a_failover(sdk: Sdk, proxy: Proxy, members: Members) -> None:
    # They end the first search's streams at once, and fall silent after it.
    dead = Proxy([proxy.gateways[0]] * 12)

    def cut(stream: Stream, request: pb.Request) -> bool:
        stream.cut()
        return False

    dead.on_request = cut
    sdk.env = {"KEEPALIVE_TIMEOUT_MS": "4000"}
    try:
        client = sdk.client([proxy.endpoints[0], *dead.endpoints])
        members.serving(client)
        dead.on_request = lambda stream, request: False
        attempts = len(dead.streams)
        began = time.monotonic()
        for _ in range(3):
            members.after_a_cut(client)
        assert time.monotonic() - began < 5
        assert len(dead.streams) == attempts
    finally:
        dead.close()


def test_addresses_that_are_out_of_reach_cost_little(
    sdk: Sdk, proxy: Proxy, members: Members, voids: list[str]
) -> None:
    a, b, c = proxy.endpoints
    members.listed = voids
    sdk.keepalive_timeout = None
    client = sdk.client([a, b, c])
    visited = [members.after_a_cut(client).endpoint for _ in range(3)]
    assert set(visited) == {a, b, c}

    # The only one that works is the one being left, which is tried last.
    members.closed = set(visited[:2])
    began = time.monotonic()
    assert [members.after_a_cut(client).endpoint for _ in range(3)] == [visited[2]] * 3
    assert time.monotonic() - began < 4


def test_addresses_that_are_out_of_reach_do_not_hide_a_refusal(sdk: Sdk, proxy: Proxy, members: Members) -> None:
    members.listed = ["127.0.0.1:1", "127.0.0.1:2"]
    worker = sdk.worker(endpoints=proxy.endpoints[:1])
    stream = proxy.until_stream_with("session_opened")
    proxy.on_reply = lambda stream, reply: [pb.Reply(problem=types.Problem(code=types.CODE_INVALID))]
    stream.cut()
    assert worker.exit() == "refused"


def test_a_refusal_that_holds_everywhere_ends_the_search(sdk: Sdk, proxy: Proxy) -> None:
    refusal = types.Problem(code=types.CODE_TOO_LARGE, holds_everywhere=True)
    proxy.on_reply = lambda stream, reply: [pb.Reply(problem=refusal)]
    assert sdk.worker(endpoints=[proxy.endpoints[0], "127.0.0.1:1"]).exit() == "refused"


def test_one_that_names_its_cluster_is_a_newcomer_until_welcomed(sdk: Sdk, proxy: Proxy, cluster: Cluster) -> None:
    sdk.worker(cluster=cluster.id())
    first = proxy.until_stream_with("session_opened")
    first.cut()
    second = proxy.until_stream_with("session_opened", other_than=first)
    hellos = [stream.sent("hello")[0] for stream in (first, second)]
    assert [hello.is_newcomer for hello in hellos] == [True, False]
