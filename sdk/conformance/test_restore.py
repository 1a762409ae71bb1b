"""Shards tell a restored cluster what they hold, and keep it until that is settled."""

import copy
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

import gavel
from rig import BUILT, STEADY, WITH_SHARDS, Cluster, Proxy, Sdk, until

pytestmark = pytest.mark.parametrize("sdk", WITH_SHARDS, indirect=True)

PARTS = 64
TRANSACTIONS = 20
"""Enough for a list of more than one message."""


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """The test's own, since it is lost."""
    cluster = Cluster(BUILT / "gavel", tmp_path, server_flags=STEADY)
    yield cluster
    cluster.close()


def test_what_is_held_is_listed_and_outlasts_a_restore(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    def add(key: str, parts: int, **payload: str | int) -> None:
        control.transact(*[gavel.Part(name, payload)] * parts, key=key)

    first = sdk.shard()
    proxy.until_stream_with("session_opened")
    cluster.command("backup", str(tmp_path / "backup"))
    control.transact(gavel.Part(name, {"add": 1000}), wait="applied")

    def hold_back_decisions(stream: object, reply: Any) -> list[Any]:
        """A skip keeps the numbers whole."""
        passed = copy.deepcopy(reply)
        for item in passed.deliveries.items:
            if item.HasField("commit"):
                item.skip.SetInParent()
        return [passed]

    proxy.on_reply = hold_back_decisions
    keys = [f"held-{nth}" for nth in range(TRANSACTIONS)]
    for key in keys:
        add(key, PARTS, add=1)
    add("refused", 1, refuse="no")

    # The process that listed half of it dies, and its successor must list the whole.
    proxy.on_request = lambda stream, request: not request.HasField("inventory") or len(request.inventory.held) > 1000
    cluster.restore(tmp_path / "backup")
    until("it sends a list of two messages", lambda: len(proxy.sent("inventory")) >= 2)
    first.kill()
    assert name in cluster.command("doubts")["silent_shards"]
    proxy.on_request, proxy.on_reply = lambda stream, request: True, lambda stream, reply: [reply]
    second = sdk.shard()
    until("every shard has reported", lambda: not cluster.command("doubts")["silent_shards"])

    doubts = {doubt["key"]: doubt["parts"] for doubt in cluster.command("doubts")["doubts"]}
    assert doubts.pop("refused") == [{"shard": name, "evidence": "not_prepared"}], "one shard's word decides nothing"
    assert doubts == {key: [{"shard": name, "evidence": "held"}] * PARTS for key in keys}
    assert control.transact(gavel.Part(name, {"add": 0}), wait="applied").votes[0].json() == [1000, PARTS * len(keys)]
    for key in [*keys, "refused"]:
        cluster.command("settle", key, "commit" if key == keys[0] else "abort")
    assert control.transact(gavel.Part(name, {"add": 0}), wait="applied").votes[0].json() == [1000 + PARTS, 0]
    assert second.said("commit").count(keys[0]) == PARTS
