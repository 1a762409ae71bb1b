"""An SDK says which zone it is in, and real gateways send it there."""

from collections.abc import Iterator

import pytest

import gavel
from rig import BUILT, Cluster, Gateways, Proxy, Sdk, until


@pytest.fixture
def gateways(cluster: Cluster) -> Iterator[Gateways]:
    gateways = Gateways(BUILT / "gavel", cluster, 3, zones=["a", "b", "c"])
    yield gateways
    gateways.close()


def test_clients_workers_and_shards_go_to_the_gateway_in_their_zone(
    sdk: Sdk, gateways: Gateways, control: gavel.Client, name: str
) -> None:
    # Timed: a stream that leaves a gateway for a stall is sent back only after 10 s without one.
    sdk.env |= {"GAVEL_ZONE": "c", "KEEPALIVE_TIMEOUT_MS": "4000"}
    sdk.client(gateways.endpoints[:1]).call("get_job", key=name)
    for start in (sdk.worker, sdk.shard):
        start(endpoints=gateways.endpoints[:1])
    until("all three have moved", lambda: gateways.streams() == [0, 0, 3])
    job = control.enqueue(name, {"text": ""}, wait="finished")
    assert (job.state, job.attempts) == ("succeeded", 1)


def test_with_fixed_endpoints_it_names_no_zone(sdk: Sdk, proxy: Proxy) -> None:
    sdk.env["GAVEL_ZONE"] = "c"
    sdk.worker()
    hellos = until("it says hello", lambda: [hello for stream in proxy.streams for hello in stream.sent("hello")])
    assert hellos[0].zone == ""


def test_a_zone_that_no_gateway_could_have_is_refused(sdk: Sdk, cluster: Cluster, name: str) -> None:
    sdk.env["GAVEL_ZONE"] = "c "
    answer = sdk.client(cluster.endpoints).call("get_job", key=name)
    assert answer["code"] == "invalid"


def test_pythons_option_outranks_the_environment(
    gateways: Gateways, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Timed: a detour costs 10 s.
    monkeypatch.setenv("GAVEL_ZONE", "c")
    with gavel.Client(gateways.endpoints[:1], zone="b", keepalive_timeout=4) as client:
        client.enqueue(name)
        until("it has moved", lambda: gateways.streams() == [0, 1, 0])
