"""Where things are, as seen from one machine, and the file that its record goes to."""

import asyncio
import json
import ssl
import time

from .. import plan
from ..plan import FOUNDERS, POSTGRES_SHARDS, REPLICAS, number
from .record_file import RecordFile

CLUSTER = "promises"
API_PORT, GATEWAY_PORT, PEER_PORT, SHARD_PORT = 7700, 7719, 7720, 7740


async def sleep_until(moment):
    while (left_s := moment - time.time()) > 0:
        await asyncio.sleep(left_s)


async def command(*argv, stdin="", check=True, **options):
    """Runs a program to its end, and gives its exit code and output."""
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(*map(str, argv), stdin=pipe, stdout=pipe, stderr=pipe, **options)
    out, errors = await process.communicate(stdin.encode())
    if check and process.returncode:
        raise RuntimeError(f"{' '.join(map(str, argv))} failed: {errors.decode()}")
    return process.returncode, out.decode() or errors.decode()


class Site:
    def __init__(self, options):
        self.options, self.index, self.addresses = options, options.index, options.addresses
        # The last machines have a gateway each, and nothing else.
        self.hosts = self.addresses[: len(self.addresses) - options.gateways]
        self.gateways = plan.gateway_names(options.gateways)
        self.endpoints = self.gateways or FOUNDERS
        self.data, self.out, self.credentials = options.data, options.out, options.credentials
        self.disk = self.data / "disk"
        self.stock_shards = [f"shard-{n}" for n in range(len(self.hosts))]
        self.postgres_shards = POSTGRES_SHARDS if options.postgres else []
        # A probe does not take an inventory, so it could not serve after a restore.
        self.probe_shards = [] if options.scenario == "restore" else [f"probe-{n}" for n in range(len(self.hosts))]
        # Probes and plain clients come before a crowd. As they move they name their cluster, as an SDK would.
        self.hello = {"cluster": CLUSTER} if options.scenario == plan.LIMITED_CROWD else {}
        self.out.mkdir(parents=True, exist_ok=True)
        self.file = RecordFile(self.out / "record.jsonl.gz")

    def note(self, kind, **facts):
        # Streams that were left open go on hearing until the process ends.
        if not self.file.closed:
            self.file.write(json.dumps({"kind": kind, "machine": self.index, "at": time.time()} | facts) + "\n")

    def note_run(self):
        facts = {"machines": len(self.hosts), "gateways": len(self.gateways), "secure": bool(self.credentials)}
        facts["postgres"] = self.options.postgres
        self.note("run", scenario=self.options.scenario, seed=self.options.seed, **facts)

    def timetable(self):
        return plan.timetable(self.options.scenario, self.options.seed, len(self.hosts), len(self.gateways))

    def home(self, node):
        if node.startswith("machine"):
            return number(node)
        if node in self.gateways:
            return len(self.hosts) + number(node)
        return number(node) % len(self.hosts)

    def is_mine(self, node):
        return self.home(node) == self.index

    def address(self, node):
        port = API_PORT + number(node) if node in REPLICAS else GATEWAY_PORT if node in self.gateways else SHARD_PORT
        return self.addresses[self.home(node)], port

    def listen(self, node):
        return "{}:{}".format(*self.address(node))

    def peer(self, replica):
        return f"{replica}={self.hosts[self.home(replica)]}:{PEER_PORT + number(replica)}"

    def tls(self, protocol):
        if not self.credentials:
            return None
        context = ssl.create_default_context(cafile=self.credentials / "ca.pem")
        context.set_alpn_protocols([protocol])
        return context

    def token(self, holder):
        return (self.credentials / f"{holder}.token").read_text().strip() if self.credentials else None

    def reach(self, holder, endpoints):
        """The options with which a `gavel` command reaches the cluster."""
        flags = ["--endpoints", ",".join(map(self.listen, endpoints))]
        if self.credentials:
            flags += ["--ca-file", self.credentials / "ca.pem", "--token-file", self.credentials / f"{holder}.token"]
        return flags

    async def admin(self, *argv):
        return await command(self.options.gavel, *argv, "--json", *self.reach("admin", REPLICAS), check=False)
