"""A name with several addresses, as a headless service has, of which the first belong to paused processes."""

import contextlib
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from rig import BUILT, PATIENCE, Cluster, Sdk, until
from rig.cluster import claim_ports, is_ready

GAVEL = str(BUILT / "gavel")
DARK, LIVE = ["127.0.0.1", "127.0.0.2"], "127.0.0.9"
SILENT_NAME_SERVER = """
import os, socket, sys
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
server.set_inheritable(True)
os.execv(sys.argv[1], sys.argv[1:])
"""


@pytest.fixture
def dark() -> list[str]:
    return DARK


@pytest.fixture
def resolving(dark: list[str], tmp_path: Path) -> list[str]:
    """Runs a command in a mount namespace of its own, in which gavel.test has those addresses."""
    (hosts := tmp_path / "hosts").write_text("".join(f"{address} gavel.test\n" for address in [*dark, LIVE]))
    script = f'mount --bind {hosts} /etc/hosts && RESOLV_MULTI=on exec "$@"'
    return ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "-"]


@pytest.fixture
def port(dark: list[str]) -> Iterator[int]:
    """At the dark addresses, this port and the next nine take connections, and say nothing."""
    claim, first = claim_ports()
    with claim, contextlib.ExitStack() as stack:
        for address in dark:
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


@pytest.mark.parametrize("sdk", ["java"], indirect=True)
@pytest.mark.parametrize("dark", [[f"127.0.1.{n}" for n in range(1, 21)]], ids=["20-dark"])
def test_it_is_not_left_to_luck(sdk: Sdk, cluster: Cluster, resolving: list[str], port: int, name: str) -> None:
    """With two dark addresses, an SDK that tries one at random for each attempt passes most runs."""
    test_an_sdk_finds_the_address_that_answers(sdk, cluster, resolving, port, name)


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


def test_a_name_in_the_hosts_file_needs_no_name_server(sdk: Sdk, tmp_path: Path) -> None:
    """The cluster has a network of its own, whose name server reads nothing."""
    files = {"hosts": "127.0.0.1 gavel.test", "resolv.conf": "nameserver 127.0.0.1"}
    for file, text in files.items():
        (tmp_path / file).write_text(f"{text}\n")
    mounts = [f"mount --bind {file} /etc/{file}" for file in files]
    steps = ["PATH=$PATH:/usr/sbin ip link set lo up", *mounts, 'exec "$@"']
    isolated = ["unshare", "--map-root-user", "--mount", "--net", "sh", "-c", " && ".join(steps), "-"]
    options = "dev --dir dev --port 7000 --replicas 1 --shards 0 --workers 0"
    dev = subprocess.Popen([*isolated, sys.executable, "-c", SILENT_NAME_SERVER, GAVEL, *options.split()], cwd=tmp_path)
    try:
        until("the cluster has started", (tmp_path / "dev/cluster.json").exists)
        sdk.launcher = ["nsenter", f"--target={dev.pid}", "--user", "--preserve-credentials", "--mount", "--net"]
        sdk.learns = False
        assert sdk.client(["gavel.test:7000"]).call("get_job", key="none")["code"] == "not_found"
        sockets = [line.split() for line in Path(f"/proc/{dev.pid}/net/udp").read_text().splitlines()[1:]]
        unread = [int(queues.split(":")[1], 16) for _, address, _, _, queues, *_ in sockets if address[-4:] == "0035"]
        assert unread == [0], "the name server was asked"
    finally:
        dev.terminate()
        dev.wait()
