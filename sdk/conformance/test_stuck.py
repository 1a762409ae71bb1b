"""Transactions that wait for a shard: why they do, aborting them, and removing the shard."""

from pathlib import Path

from rig import Cluster, Sdk, until


def test_a_shard_that_fails_says_why_and_can_be_written_off(
    sdk: Sdk, cluster: Cluster, name: str, tmp_path: Path
) -> None:
    client, shard = sdk.client(), sdk.shard()
    until("the shard has joined", lambda: name in [it["name"] for it in cluster.command("shards")["shards"]])
    parts = [{"shard": name, "payload": {"add": 1, "needs": str(tmp_path / "missing")}}]
    committed = client.call("transact", parts=parts, jobs=[{"queue": name, "payload": None}], wait="decided")
    assert "o such file" in shard.exit()
    assert "o such file" in cluster.command("history", committed["key"], of="txn")["causes"][0]

    undecided = client.call("transact", parts=parts, wait="saved")
    aborted = client.call("abort_transaction", key=undecided["key"])
    assert (aborted["state"], aborted["retryable"], aborted["reason"]) == ("aborted", True, "an operator aborted it")
    assert client.call("abort_transaction", key=committed["key"])["state"] == "committed"

    assert client.call("remove_shard", name=name)["code"] == "invalid"
    preview = client.call("preview_shard_removal", name=name)
    assert (preview["removed"], preview["parts"]) == (False, [committed["key"]])
    assert client.call("remove_shard", name=name, write_off=preview["write_off"])["removed"]

    final = client.call("get_transaction", key=committed["key"], wait="applied")
    assert (final["state"], final["applied"], final["written_off"]) == ("committed", False, [name])
    assert client.call("get_job", key=committed["jobs"][0], wait="finished")["state"] == "lost"
    assert sdk.shard().exit() == "quarantined"
