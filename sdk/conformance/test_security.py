"""A secured cluster: TLS, tokens, and refusals that are final. One of its replicas is down throughout."""

import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

import gavel
from rig import BUILT, STEADY, Cluster, Sdk, until


class Secured:
    def __init__(self, directory: Path) -> None:
        self.cluster = Cluster(BUILT / "gavel", directory, "--secure", server_flags=STEADY)
        self.endpoints = self.cluster.endpoints
        self.ca_file, self._dev = directory / "dev/authority/ca.pem", directory / "dev"
        self.cluster.kill(self.endpoints[0])

    def gavel(self, *arguments: str | Path) -> str:
        env = self.env(self._dev / "tokens/admin")
        env |= {"GAVEL_AUTHORITY": str(self._dev / "authority"), "GAVEL_ENDPOINTS": ",".join(self.endpoints)}
        return subprocess.check_output([BUILT / "gavel", *arguments], env=env, text=True).strip()

    def token(self, role: str, name: str, file: Path) -> str:
        """Returns its id."""
        return self.gavel("token", "create", "--role", role, "--name", name, "--out", file)

    def revoke(self, token_id: str) -> None:
        self.gavel("token", "revoke", token_id, "--retry-for", "30s")

    def env(self, token_file: Path) -> dict[str, str]:
        return {"GAVEL_CA_FILE": str(self.ca_file), "GAVEL_TOKEN_FILE": str(token_file)}


@pytest.fixture(scope="module")
def secured(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Secured]:
    secured = Secured(tmp_path_factory.mktemp("secured"))
    yield secured
    secured.cluster.close()


def test_each_role_works_until_it_is_revoked(sdk: Sdk, secured: Secured, name: str, tmp_path: Path) -> None:
    ids, agents = {}, {}
    for role, start in ("client", sdk.client), ("worker", sdk.worker), ("shard", sdk.shard):
        ids[role] = secured.token(role, f"{name}*", tmp_path / role)
        sdk.env = secured.env(tmp_path / role)
        agents[role] = start(endpoints=secured.endpoints)
    parts = [{"shard": name, "payload": {"add": 1}}]
    until("the shard has joined", lambda: agents["client"].call("transact", parts=parts).get("state") == "committed")

    def finish_a_job() -> None:
        order = {"do": "finish", "text": "shipped", "parts": parts}
        assert agents["client"].call("enqueue", queue=name, payload=order, wait="finished")["state"] == "succeeded"

    finish_a_job()
    # A new token in the same file takes the old one's place with no restart.
    for role, old in list(ids.items()):
        ids[role] = secured.token(role, f"{name}*", tmp_path / role)
        secured.revoke(old)
    finish_a_job()

    for token_id in ids.values():
        secured.revoke(token_id)
    assert (agents["worker"].exit(), agents["shard"].exit()) == ("refused", "refused")
    until("the client is refused", lambda: agents["client"].call("get_job", key=name)["code"] == "unauthenticated")


def test_refusals_are_typed_and_final(sdk: Sdk, secured: Secured, name: str, tmp_path: Path) -> None:
    secured.token("viewer", name, tmp_path / "viewer")
    trusting = {"GAVEL_CA_FILE": str(secured.ca_file)}
    for token, code in ("", "unauthenticated"), ((tmp_path / "viewer").read_text(), "forbidden"):
        sdk.env = trusting | {"GAVEL_TOKEN": token}
        # It would take an hour, were the call tried until its deadline.
        answer = sdk.client(secured.endpoints).call("enqueue", queue=name, payload=1, deadline_ms=3_600_000)
        assert (answer["kind"], answer["code"]) == ("refused", code)
        assert sdk.worker(endpoints=secured.endpoints).exit() == "refused"


def test_it_believes_only_its_ca_and_reads_that_again(sdk: Sdk, secured: Secured, name: str, tmp_path: Path) -> None:
    secured.gavel("certs", "init", "replica-1", "--authority", tmp_path / "other")
    secured.token("client", name, tmp_path / "client")
    ca_file = tmp_path / "other/ca.pem"
    sdk.env = secured.env(tmp_path / "client") | {"GAVEL_CA_FILE": str(ca_file)}
    client = sdk.client([f"https://{endpoint}" for endpoint in secured.endpoints])
    assert client.call("get_job", key=name, deadline_ms=500)["code"] == "no_quorum"
    ca_file.write_text(ca_file.read_text() + secured.ca_file.read_text())
    assert client.call("get_job", key=name)["code"] == "not_found"


def test_a_connection_ends_when_its_ca_leaves_the_file(sdk: Sdk, secured: Secured, name: str, tmp_path: Path) -> None:
    secured.gavel("certs", "init", "replica-1", "--authority", tmp_path / "other")
    ours, other, ca_file = secured.ca_file.read_text(), (tmp_path / "other/ca.pem").read_text(), tmp_path / "ca.pem"
    ca_file.write_text(ours)
    for role in "client", "worker":
        secured.token(role, f"{name}*", tmp_path / role)
    sdk.env = secured.env(tmp_path / "client") | {"GAVEL_CA_FILE": str(ca_file)}
    client = sdk.client(secured.endpoints)
    sdk.env["GAVEL_TOKEN_FILE"] = str(tmp_path / "worker")
    worker = sdk.worker(endpoints=secured.endpoints)
    assert client.call("enqueue", queue=name, payload={"text": ""}, wait="finished")["state"] == "succeeded"

    # The cluster now stands for the thief, whose certificate comes from a CA that has been retired.
    ca_file.write_text(other)
    until("the client has left", lambda: client.call("get_job", key=name, deadline_ms=500)["code"] == "no_quorum")
    credentials = gavel.Credentials(secured.ca_file, token_file=tmp_path / "client")
    with gavel.Client(secured.endpoints, credentials=credentials) as thief:

        def is_ignored() -> bool:
            key = thief.enqueue(name, {"text": ""}).key
            time.sleep(1)
            return key not in worker.said("started")

        until("the worker has left", is_ignored)

    ca_file.write_text(other + ours)
    assert client.call("enqueue", queue=name, payload={"text": ""}, wait="finished")["state"] == "succeeded"


def test_python_takes_credentials_as_arguments(secured: Secured, name: str, tmp_path: Path) -> None:
    secured.token("viewer", name, tmp_path / "viewer")
    token = (tmp_path / "viewer").read_text()
    with pytest.raises(ValueError, match="never sent without TLS"):
        gavel.Credentials(token=token)
    credentials = gavel.Credentials(secured.ca_file, token=token)
    with (
        gavel.Client(secured.endpoints, credentials=credentials) as client,
        pytest.raises(gavel.Denied, match="viewer"),
    ):
        client.enqueue(name, 1)


def test_a_job_is_finished_with_the_last_good_credentials(
    sdk: Sdk, secured: Secured, name: str, tmp_path: Path
) -> None:
    token_file, ca_file, gate = tmp_path / "token", tmp_path / "ca.pem", tmp_path / "gate"
    secured.token("worker", f"{name}*", token_file)
    ca_file.write_text(secured.ca_file.read_text())
    sdk.env = secured.env(token_file) | {"GAVEL_CA_FILE": str(ca_file)}
    worker, client = sdk.worker(endpoints=secured.endpoints), sdk.client(secured.endpoints)
    parts = [{"shard": "shard-0", "payload": {"item": name, "add": 1}}]
    order = {"do": "finish", "text": "shipped", "parts": parts, "gate": str(gate)}
    key = client.call("enqueue", queue=name, payload=order, max_attempts=1)["key"]
    worker.until_said("started", key)

    token_file.write_text("")
    ca_file.unlink()
    gate.touch()
    assert client.call("get_job", key=key, wait="finished")["state"] == "succeeded"
