"""`gavel gateway` processes in front of a cluster."""

import contextlib
import signal
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from .cluster import Cluster, claim_ports, is_ready, metric
from .waiting import PATIENCE, until


class Gateways:
    def __init__(self, program: Path, cluster: Cluster, count: int, zones: Sequence[str] = ()) -> None:
        self._cluster = cluster
        self._argv = [str(program), "gateway", "--cluster", cluster.id(), "--replicas", ",".join(cluster.endpoints)]
        self._claim, first_port = claim_ports()
        self.endpoints = [f"127.0.0.1:{first_port + number}" for number in range(count)]
        self._zones = dict(zip(self.endpoints, zones, strict=False))
        self._processes = {endpoint: self._start(endpoint) for endpoint in self.endpoints}
        self._until_ready()

    def close(self) -> None:
        for process in self._processes.values():
            process.kill()
            process.wait()
        self._claim.close()

    def restart(self, endpoint: str) -> None:
        """As an operator would: it is asked to stop, and its successor is serving by the end."""
        self._processes[endpoint].terminate()
        assert self._processes[endpoint].wait(PATIENCE) == 0
        self._processes[endpoint] = self._start(endpoint)
        self._until_ready()

    @contextlib.contextmanager
    def paused(self, endpoint: str) -> Iterator[None]:
        self._processes[endpoint].send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._processes[endpoint].send_signal(signal.SIGCONT)
            self._until_ready()

    def streams(self) -> list[int]:
        """How many each of them has."""
        return [int(metric(endpoint, "gavel_gateway_streams")) for endpoint in self.endpoints]

    def _start(self, endpoint: str) -> subprocess.Popen[bytes]:
        name = f"gateway-{endpoint.rpartition(':')[2]}"
        zone = ["--zone", self._zones[endpoint]] if self._zones else []
        return self._cluster.start([*self._argv, "--name", name, "--listen", endpoint, *zone])

    def _until_ready(self) -> None:
        until("every gateway serves", lambda: all(map(is_ready, self.endpoints)))
