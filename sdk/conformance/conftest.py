"""The cluster, the proxy and the SDK that each test is given."""

import re
import secrets
from collections.abc import Iterator
from pathlib import Path

import pytest

import gavel
from rig import AGENTS, BUILT, PATIENCE, STEADY, Cluster, Proxy, Sdk

NOT_IN_JAVA = {
    "batches": r"test_batches\.py|test_a_batch_",
    "operators' calls": r"test_(schedules|stuck)\.py|test_queues\.py::(?!test_(a_job_waits|a_thousand))",
    "shard": r"\[java-shard\]|test_a_shard_that_has_joined",
    "full search": r"test_search\.py|test_addresses_that_are_out_of_reach_cost_little",
}


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    for item in items:
        for what, tests in NOT_IN_JAVA.items():
            if re.search(r"\bjava\b", item.nodeid) and re.search(tests, item.nodeid):
                item.add_marker(pytest.mark.skip(reason=f"Java's SDK has no {what}"))


@pytest.fixture(scope="session")
def cluster(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    flags = getattr(request, "param", STEADY)
    cluster = Cluster(BUILT / "gavel", tmp_path_factory.mktemp("cluster"), server_flags=flags)
    yield cluster
    cluster.close()


@pytest.fixture
def name() -> str:
    """Unique to the test: its queue, its shard, its item of stock, and the start of its keys."""
    return f"t{secrets.token_hex(6)}"


@pytest.fixture
def control(cluster: Cluster) -> Iterator[gavel.Client]:
    """The test's own client, with which nothing meddles."""
    with gavel.Client(cluster.endpoints, deadline=PATIENCE) as client:
        yield client


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[Proxy]:
    proxy = Proxy(cluster.endpoints)
    yield proxy
    proxy.close()


@pytest.fixture(params=AGENTS)
def sdk(request: pytest.FixtureRequest, proxy: Proxy, name: str, tmp_path: Path) -> Iterator[Sdk]:
    sdk = Sdk(request.param, proxy, name, tmp_path)
    yield sdk
    for agent in sdk.agents:
        agent.kill()
