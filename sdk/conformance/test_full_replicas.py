"""Replicas that hold all the streams that they may. That passes, so it is nobody's last word."""

import asyncio
import contextlib
from collections.abc import Iterator

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from rig import BUILT, STEADY, Cluster, Proxy, Sdk, Stream, until
from rig.cluster import metric

LIMIT = 12
"""It leaves room for the cluster's own shards, each of which reads a stream for 30 s after leaving it for a silence."""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    flags = f"{STEADY} --max-embedded-streams {LIMIT}"
    cluster = Cluster(BUILT / "gavel", tmp_path_factory.mktemp("full"), server_flags=flags)
    yield cluster
    cluster.close()


def ask_as_newcomer(endpoint: str) -> gavel.Error:
    with gavel.Client(endpoint, fixed_endpoints=True) as client, pytest.raises(gavel.Error) as caught:
        client.get_job("none")
    return caught.value


def is_full(endpoint: str) -> bool:
    return "--max-embedded-streams" in ask_as_newcomer(endpoint).detail


def has_room(endpoint: str) -> bool:
    return ask_as_newcomer(endpoint).code == "not_found"


@contextlib.contextmanager
def filled(cluster: Cluster) -> Iterator[None]:
    # Timed: the limit is lifted while any replica seems slow.
    with contextlib.ExitStack() as crowd:
        # Each replica is beyond the limit by itself, whatever it has yet heard of the others.
        for endpoint in cluster.endpoints * (LIMIT + 1):
            client = gavel.AsyncClient(endpoint, fixed_endpoints=True, skip_stream_limit=True)
            crowd.callback(asyncio.run, client.close())
            asyncio.run(client.list_schedules())
        until("newcomers are refused", lambda: all(map(is_full, cluster.endpoints)))
        yield
    # Each replica counts these streams until it has heard from the others that they have closed.
    until("newcomers are let in again", lambda: all(map(has_room, cluster.endpoints)))


def test_a_caller_is_told_to_try_later_and_a_worker_waits_for_room(
    sdk: Sdk, cluster: Cluster, proxy: Proxy, name: str
) -> None:
    def hang_up_on_a_welcome(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        """The limit is lifted while any replica seems slow. Whoever gets in then must knock again."""
        if reply.HasField("welcome"):
            stream.cut()
        return [reply]

    def let_in_while_lifted() -> float:
        return sum(metric(endpoint, "gavel_gateway_unlimited_newcomers_total") for endpoint in cluster.endpoints)

    with filled(cluster):
        before = let_in_while_lifted()
        proxy.on_reply = hang_up_on_a_welcome
        sdk.worker()
        until("the worker is refused", lambda: proxy.received("problem"))
        client = sdk.client()
        # It would take an hour, were the call tried until its deadline.
        refusal = client.call("enqueue", queue=name, payload={}, deadline_ms=3_600_000)
        assert (refusal["code"], refusal["kind"]) == ("overloaded", "refused")
        welcomed = sum(any(reply.HasField("welcome") for reply in stream.replies) for stream in proxy.streams)
        assert welcomed <= let_in_while_lifted() - before, "one got in while the limit held"
        proxy.on_reply = lambda stream, reply: [reply]

    def is_served() -> bool:
        return client.call("enqueue", queue=name, payload={"text": ""}, wait="finished").get("state") == "succeeded"

    until("both have been let in", is_served)


def test_a_shard_that_has_joined_before_is_let_in(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    first = sdk.shard()
    proxy.until_stream_with("session_opened")
    assert control.transact(gavel.Part(name, {"add": 1}), wait="applied").applied
    first.kill()
    with filled(cluster):
        sdk.shard()
        assert control.transact(gavel.Part(name, {"add": 1}), wait="applied").committed
