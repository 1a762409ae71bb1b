"""A `gavel dev` cluster, and ways to look at it and to break it."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .waiting import PATIENCE, until

LEASE = 4.0
STEADY = "--failure-timeout 1s"
"""With this flag a busy machine's pauses elect nobody. A leader that is killed is replaced as soon as ever."""

_http = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cluster:
    """Three replicas, and the stock shards shard-0 and shard-1."""

    def __init__(self, program: Path, directory: Path, *flags: str, server_flags: str = "") -> None:
        self._program, self._is_steady = program, STEADY in server_flags
        self._log = (directory / "dev.log").open("w")
        self._processes: list[subprocess.Popen[bytes]] = []
        self._claim, port = claim_ports()
        options = f"--port {port} --replicas 3 --shards 2 --workers 0 -- --worker-lease {LEASE:.0f}s {server_flags}"
        dev = self.start([str(program), "dev", "--dir", str(directory / "dev"), *flags, *options.split()])
        log = Path(self._log.name)
        until("gavel dev is up", lambda: "Ctrl-C" in log.read_text() or dev.poll() is not None)
        assert dev.poll() is None, log.read_text()
        nodes = json.loads((directory / "dev/cluster.json").read_text())["nodes"]
        self._replicas = {node["http"].partition("://")[2]: node for node in nodes if node["kind"] == "replica"}
        self._shards = {node["name"]: node for node in nodes if node["kind"] == "shard"}
        self.endpoints: list[str] = list(self._replicas)

    def close(self) -> None:
        for process in self._processes:
            process.terminate()
            process.wait()
        self._claim.close()
        self._log.close()

    def log(self) -> str:
        """That of every process that it has started."""
        return Path(self._log.name).read_text()

    def stock(self, shard: str, item: str) -> tuple[int, int]:
        """An item's count, and how much of it is reserved."""
        level = _get(f"{self._shards[shard]['http']}/stock/{item}", PATIENCE)
        return level["count"], level["reserved"]

    def id(self) -> str:
        return str(until("the leader answers", lambda: _status(self.leader()))["cluster"])

    def leader(self) -> str:
        return until("there is a leader", lambda: [e for e in self.endpoints if _status(e).get("role") == "leader"])[0]

    def workers(self) -> list[str]:
        """Those that hold a lease."""
        return [worker["name"] for worker in self._workers()]

    def slots_of(self, worker: str) -> int:
        return int(next(each["slots"] for each in self._workers() if each["name"] == worker))

    def _workers(self) -> Any:
        def listing() -> Any:
            with contextlib.suppress(OSError):
                return _get(f"http://{self.leader()}/v1/workers")

        return until("the leader lists its workers", listing)["workers"]

    @contextlib.contextmanager
    def paused(self, *endpoints: str) -> Iterator[None]:
        assert not self._is_steady, "mark this test with `pauses_replicas`"
        for endpoint in endpoints:
            os.kill(self._replicas[endpoint]["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            for endpoint in endpoints:
                os.kill(self._replicas[endpoint]["pid"], signal.SIGCONT)
            self._until_whole()

    def kill(self, endpoint: str) -> None:
        os.kill(self._replicas[endpoint]["pid"], signal.SIGKILL)

    @contextlib.contextmanager
    def killed(self, endpoint: str) -> Iterator[None]:
        replica = self._replicas[endpoint]
        self.kill(endpoint)
        try:
            yield
        finally:
            replica["pid"] = self.start(replica["argv"]).pid
            self._until_whole()

    def command(self, *arguments: str, of: str = "cluster") -> Any:
        """Runs `gavel cluster`, or another group's command, and returns its JSON."""
        argv = [str(self._program), of, *arguments, "--json"]
        argv += [] if arguments[0] == "restore" else ["--retry-for", f"{PATIENCE:.0f}s"]
        env = os.environ | {"GAVEL_ENDPOINTS": ",".join(self.endpoints)}
        return json.loads(subprocess.run(argv, env=env, stdout=subprocess.PIPE, check=True).stdout)

    def restore(self, backup: Path) -> None:
        """Loses every replica with its disk, and starts them again from the backup. The cluster is then closed."""

        def option(replica: Any, name: str) -> list[str]:
            return [name, replica["argv"][replica["argv"].index(name) + 1]]

        replicas = list(self._replicas.values())
        for replica in replicas:
            os.kill(replica["pid"], signal.SIGKILL)
        until("every replica is gone", lambda: not any(map(_status, self.endpoints)))
        for replica in replicas:
            shutil.rmtree(option(replica, "--data")[1])
        options = [word for name in ("--data", "--name", "--peers", "--witness") for word in option(replicas[0], name)]
        self.command("restore", str(backup), *options, "--now", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
        for replica in replicas:
            replica["pid"] = self.start(replica["argv"]).pid
        self._until_whole()

    def _until_whole(self) -> None:
        def agree() -> bool:
            statuses = [_status(endpoint) for endpoint in self.endpoints]
            serving = all(status and not status.get("unavailable") for status in statuses)
            return serving and len({(status["epoch"], status["leader"]) for status in statuses}) == 1

        until("every replica serves", agree)

    def start(self, argv: list[str]) -> subprocess.Popen[bytes]:
        """Starts a process that ends with the cluster."""
        env = {name: value for name, value in os.environ.items() if not name.startswith("GAVEL_")}
        env["GAVEL_DIE_WITH_PARENT"] = str(os.getpid())
        self._processes.append(subprocess.Popen(argv, env=env, stdout=self._log, stderr=self._log))
        return self._processes[-1]


def _get(url: str, timeout: float = 2) -> Any:
    with _http.open(url, timeout=timeout) as response:
        return json.load(response)


def is_ready(endpoint: str) -> bool:
    try:
        with _http.open(f"http://{endpoint}/readyz", timeout=2):
            return True
    except OSError:
        return False


def metric(endpoint: str, series: str) -> float:
    with _http.open(f"http://{endpoint}/metrics", timeout=PATIENCE) as page:
        return next(float(line.split()[1]) for line in page if line.startswith(f"{series} ".encode()))


def _status(endpoint: str) -> Any:
    try:
        return _get(f"http://{endpoint}/v1/status")
    except OSError:
        return {}


def claim_ports() -> tuple[socket.socket, int]:
    """As in the Rust tests, holding the last port of a block of 100 claims the block."""
    while True:
        first = random.randrange(110, 190) * 100
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", first + 99)) as claim:
            # Only now, or this could hold a port just as another test's node comes to take it.
            for port in range(first, first + 20):
                socket.create_server(("127.0.0.1", port)).close()
            return claim.dup(), first
