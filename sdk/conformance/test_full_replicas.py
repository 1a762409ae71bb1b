"""Replicas that hold all the streams that they may. That passes, so it is nobody's last word."""

import asyncio
import contextlib
from collections.abc import Iterator

import pytest

import gavel
from rig import BUILT, PATIENCE, Cluster, Proxy, Sdk, until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(BUILT / "gavel", tmp_path_factory.mktemp("full"), server_flags="--max-embedded-streams 6")
    yield cluster
    cluster.close()


@pytest.fixture(scope="module")
def control(cluster: Cluster) -> Iterator[gavel.Client]:
    """The test's own client may connect while the replicas still count an earlier test's crowd."""
    with gavel.Client(cluster.endpoints, deadline=PATIENCE, skip_stream_limit=True) as client:
        yield client


@contextlib.contextmanager
def filled(cluster: Cluster) -> Iterator[None]:
    def is_refused(endpoint: str) -> bool:
        with pytest.raises(gavel.Error) as caught:
            crowd.enter_context(gavel.Client(endpoint, fixed_endpoints=True)).get_job("none")
        return "--max-embedded-streams" in caught.value.detail

    with contextlib.ExitStack() as crowd:
        # Each replica is beyond the limit by itself, whatever it has yet heard of the others.
        for endpoint in cluster.endpoints * 7:
            client = gavel.AsyncClient(endpoint, fixed_endpoints=True, skip_stream_limit=True)
            crowd.callback(asyncio.run, client.close())
            asyncio.run(client.list_schedules())
        until("newcomers are refused", lambda: all(map(is_refused, cluster.endpoints)))
        yield


def test_a_caller_is_told_to_try_later_and_a_worker_waits_for_room(
    sdk: Sdk, cluster: Cluster, proxy: Proxy, name: str
) -> None:
    with filled(cluster):
        sdk.worker()
        until("the worker is refused", lambda: proxy.received("problem"))
        client = sdk.client()
        # It would take an hour, were the call tried until its deadline.
        refusal = client.call("enqueue", queue=name, payload={}, deadline_ms=3_600_000)
        assert (refusal["code"], refusal["kind"]) == ("overloaded", "refused")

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
