"""A name with several addresses, as a headless service has, of which the first belong to paused processes."""

import contextlib
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from rig import BUILT, PATIENCE, Cluster, Sdk, until
from rig.cluster import claim_ports, is_ready

GAVEL = str(BUILT / "gavel")
DARK, LIVE = ["127.0.0.1", "127.0.0.2"], "127.0.0.9"


@pytest.fixture
def resolving(tmp_path: Path) -> list[str]:
    """Runs a command in a mount namespace of its own, in which gavel.test has those addresses."""
    (hosts := tmp_path / "hosts").write_text("".join(f"{address} gavel.test\n" for address in [*DARK, LIVE]))
    script = f'mount --bind {hosts} /etc/hosts && RESOLV_MULTI=on exec "$@"'
    return ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "-"]


@pytest.fixture
def port() -> Iterator[int]:
    """At the dark addresses, this port and the next nine take connections, and say nothing."""
    claim, first = claim_ports()
    with claim, contextlib.ExitStack() as stack:
        for address in DARK:
            for port in range(first, first + 10):
                stack.enter_context(socket.create_server((address, port)))
        yield first


def test_an_sdk_finds_the_address_that_answers(
    sdk: Sdk, cluster: Cluster, resolving: list[str], port: int, name: str
) -> None:
    options = f"--name {name} --cluster {cluster.id()} --listen {LIVE}:{port} --replicas {','.join(cluster.endpoints)}"
    gateway = cluster.start([GAVEL, "gateway", *options.split()])
    try:
        until("the gateway is ready", lambda: is_ready(f"{LIVE}:{port}"))
        sdk.launcher, sdk.learns = resolving, False
        sdk.worker(endpoints=[f"gavel.test:{port}"])
        client = sdk.client([f"gavel.test:{port}"])
        for number in range(5):
            job = client.call("enqueue", client=number, queue=name, payload={"text": "done"}, wait="finished")
            assert job.get("state") == "succeeded", job
    finally:
        gateway.terminate()
        gateway.wait()


def test_replicas_gateways_and_commands_find_it_too(
    cluster: Cluster, resolving: list[str], port: int, name: str, tmp_path: Path
) -> None:
    peers = ",".join(f"r{n}=gavel.test:{port + 3 + n}" for n in range(3))
    lines = [f"gateway --name g --cluster {name} --listen {LIVE}:{port + 6} --replicas gavel.test:{port}"]
    for n in range(3):
        own = f"--name r{n} --cluster {name} --data {tmp_path}/r{n}"
        subprocess.run([GAVEL, "cluster", "init", *own.split()], check=True)
        listen = f"--listen {LIVE}:{port + n} --peer-listen {LIVE}:{port + 3 + n}"
        lines.append(f"server {own} --witness {tmp_path}/r{n}.witness --peers {peers} {listen}")
    nodes = [cluster.start([*resolving, GAVEL, *line.split()]) for line in lines]
    try:
        until("the gateway is ready", lambda: is_ready(f"{LIVE}:{port + 6}"))
        for command in "job submit", "queue list":
            argv = [*resolving, GAVEL, *command.split(), "--retry-for", "30s", "--endpoints", f"gavel.test:{port + 6}"]
            subprocess.run(argv, check=True, timeout=PATIENCE)
    finally:
        for node in nodes:
            node.kill()
            node.wait()
