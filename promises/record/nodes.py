"""This machine's processes."""

import asyncio
import contextlib
import os
import re
import signal
from pathlib import Path

from ..plan import FOUNDERS, KEY_RETENTION_S, REPLICAS
from .site import CLUSTER, command

# Takes every capability away, for good, and then becomes the program.
UNPRIVILEGED = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", "--no-new-privs"]


class Node:
    def __init__(self, site, name, argv, **options):
        self.site, self.name, self.argv, self.options = site, name, argv, options
        self.data, self.witness = site.disk / name, site.data / f"{name}.witness"
        self.process = self.watcher = None
        self.may_exit = self.is_stopping = False
        # Two faults can end together, and starting a process takes an await.
        self.lock = asyncio.Lock()

    @property
    def running(self):
        return self.process is not None and self.process.returncode is None

    async def start(self):
        async with self.lock:
            if self.running:
                return
            with open(self.site.out / f"{self.name}.log", "a") as log:
                argv = map(str, self.argv)
                self.process = await asyncio.create_subprocess_exec(*argv, stdout=log, stderr=log, **self.options)
            self.watcher = asyncio.create_task(self._watch(self.process))

    def signal(self, which):
        if self.running:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.process.pid, which)

    async def kill(self):
        async with self.lock:
            if self.running:
                self.signal(signal.SIGKILL)
                await self.process.wait()

    def note_privileges(self):
        held = re.search(r"CapPrm:\s*(\w+)", Path(f"/proc/{self.process.pid}/status").read_text())[1]
        self.site.note("trial", promise="privileges", what=self.name, wanted=[0], got=int(held, 16))

    async def _watch(self, process):
        code = await process.wait()
        if code != -signal.SIGKILL:
            self.site.note("exit", node=self.name, code=code, expected=self.may_exit or self.is_stopping)


def replica(site, name):
    peers = ",".join(map(site.peer, FOUNDERS if name in FOUNDERS else REPLICAS[: REPLICAS.index(name) + 1]))
    node = Node(site, name, [site.options.gavel, "server", "--name", name, "--cluster", CLUSTER, "--peers", peers])
    node.argv += ["--data", node.data, "--witness", node.witness, "--listen", site.listen(name)]
    # Small, so that a short run sees keys expire and snapshots made.
    node.argv += ["--key-retention", f"{KEY_RETENTION_S}s", "--snapshot-every-mib", 1, "--log-mib", 2]
    node.argv += ["--shard-backlog", 100, "--backlog-mib", 1] if site.options.scenario == "overload" else []
    node.argv += ["--max-embedded-streams", 10_000] if site.options.scenario == "crowd" else []
    node.argv = [*UNPRIVILEGED, *node.argv, *security(site, name)]
    return node


def security(site, name):
    return ["--certs", site.credentials / name] if site.credentials else ["--insecure"]


def gateway(site, name, replicas=FOUNDERS):
    argv = [site.options.gavel, "gateway", "--name", name, "--cluster", CLUSTER, "--listen", site.listen(name)]
    argv += ["--replicas", ",".join(map(site.listen, replicas)), *security(site, name)]
    argv += ["--token-file", site.credentials / "gateway.token"] if site.credentials else []
    return Node(site, name, [*UNPRIVILEGED, *argv])


def stock_shard(site, name):
    argv = [site.options.gavel, "shard", "--name", name, "--data", site.disk / name, "--http", site.listen(name)]
    return Node(site, name, [*argv, "--insecure", *site.reach("shard", site.endpoints)])


def worker(site, name):
    argv = [site.options.gavel, "worker", "--name", name, "--queue", "programs", "--slots", 64]
    program = ["sh", Path(__file__).with_name("job.sh"), site.options.gavel, site.out / "effects.jsonl", name]
    return Node(site, name, [*argv, *site.reach("worker", site.endpoints), "--", *program])


async def create(site):
    """Every node that will ever run here, by name. None has been started."""
    nodes = [replica(site, name) for name in REPLICAS if site.is_mine(name)]
    for node in nodes:
        if node.name in FOUNDERS:
            await command(
                site.options.gavel, "cluster", "init", "--data", node.data, "--name", node.name, "--cluster", CLUSTER
            )
    nodes += [stock_shard(site, f"shard-{site.index}"), worker(site, f"worker-{site.index}")]
    return {node.name: node for node in nodes}
