"""A client keeps to the cluster that first welcomed it, and joins a drill only if it was given nothing else."""

import contextlib
import time
from collections.abc import Iterator

import pytest

from rig import BUILT, Cluster, Proxy, Sdk, until
from rig.cluster import claim_ports, is_ready


@pytest.fixture(scope="module")
def drill(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[str]]:
    """The endpoints of a closed copy of the cluster."""
    folder, (claim, port) = tmp_path_factory.mktemp("drill"), claim_ports()
    peers = ",".join(f"d{n}=127.0.0.1:{port + 10 + n}" for n in range(3))
    places = [f"--name d{n} --data {folder}/{n} --witness {folder}/{n}.w --peers {peers}".split() for n in range(3)]
    endpoints = [f"127.0.0.1:{port + n}" for n in range(3)]
    cluster.command("backup", str(folder / "backup"))
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    cluster.command("restore", str(folder / "backup"), "--drill", *places[0], "--now", now)
    server = [str(BUILT / "gavel"), "server", "--cluster", cluster.id(), "--listen"]
    with claim, contextlib.ExitStack() as running:
        for endpoint, place in zip(endpoints, places, strict=True):
            running.callback(cluster.start([*server, endpoint, *place]).kill)
        until("the drill serves", lambda: all(map(is_ready, endpoints)))
        yield endpoints


def test_it_names_the_identity_that_first_welcomed_it(sdk: Sdk, proxy: Proxy) -> None:
    sdk.worker()
    first = proxy.until_stream_with("session_opened")
    first.cut()
    second = proxy.until_stream_with("session_opened", other_than=first)
    identity = proxy.received("welcome")[0].welcome.identity
    hellos = [stream.sent("hello")[0] for stream in (first, second)]
    assert identity
    assert [(hello.identity, hello.allows_drill) for hello in hellos] == [(0, False), (identity, False)]


def test_it_joins_a_drill_only_if_every_endpoint_leads_there(sdk: Sdk, drill: list[str], name: str) -> None:
    assert sdk.client(drill).call("enqueue", queue=name, payload=1)["state"] == "waiting"
    misled = sdk.client([drill[0], "127.0.0.1:1"])
    assert misled.call("enqueue", queue=name, payload=1, deadline_ms=1500)["code"] == "no_quorum"
