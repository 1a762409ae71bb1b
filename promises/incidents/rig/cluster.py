"""An incident's replicas and gateways, and what can be done to them."""

import asyncio
import re
import shutil
import signal
import struct
import time
from contextlib import contextmanager
from pathlib import Path

from ...plan import FOUNDERS, REPLICAS
from ...record import credentials, host, nodes, releases
from ...record.client import Client
from ...record.site import CLUSTER, command
from . import network
from .scene import DAY_S, NotAsPlanned, need, until

HUNG_MS, FAILING_MS = 10**9, -1
# Gateways take this long to list each other, and programs learn addresses from those lists.
LISTING_S = 1.5


class Replica(nodes.Node):
    """Its `data`, `witness`, `peers` and `clock_s` can be changed between starts."""

    def __init__(self, cluster, name):
        super().__init__(cluster.site, name, [])
        self.cluster, self.peers, self.clock_s, self.devices = cluster, None, 0, []
        self.sync_delay = self.site.data / f"{name}.sync-delay"
        self.clock_jump = self.site.data / f"{name}.clock-jump"

    async def start(self):
        site, cluster = self.site, self.cluster
        self.argv = [*network.enter(self.name), *cluster.shimmed(self.clock_s), f"SYNC_DELAY_FILE={self.sync_delay}"]
        self.clock_jump.touch()
        self.set_clock(0)
        self.argv += [f"CLOCK_JUMP_FILE={self.clock_jump}"]
        self.argv += [site.options.gavel, "server", "--name", self.name, "--cluster", CLUSTER, *cluster.flags]
        self.argv += ["--peers", ",".join(map(site.peer, self.peers or cluster.members))]
        self.argv += ["--data", self.data, "--witness", self.witness, "--listen", site.listen(self.name)]
        self.argv += [*nodes.security(site, self.name), *cluster.zone_flags(self.name)]
        await super().start()

    def set_clock(self, off_by_s):
        """Under the running process, until its next start."""
        with open(self.clock_jump, "r+b") as file:
            file.write(struct.pack("q", off_by_s))

    async def reboot(self):
        """Leaves it down. What it wrote and did not sync survives: `lose_power` drops that."""
        await self.kill()
        self.witness.unlink(missing_ok=True)

    async def mount_devices(self):
        """One for its data and one for its witness, before it is formatted."""
        self.devices = [host.Disk(self.site.disk / f"{self.name}-{use}") for use in ("data", "witness")]
        for device in self.devices:
            await device.create()
            if not device.can_lose_power:
                raise NotAsPlanned("a file cannot be mounted as a disk")
        self.data, self.witness = (device.path / self.name for device in self.devices)

    async def lose_power(self):
        """Leaves it down, with only what it had synced to its devices."""
        await self.kill()
        await asyncio.gather(*(device.lose_power() for device in self.devices))

    async def wipe(self):
        await self.reboot()
        shutil.rmtree(self.data, ignore_errors=True)

    def files(self, folder):
        return sorted(path for path in (self.data / folder).rglob("*") if path.is_file())


class Cluster:
    """Nodes are named by their names. `cluster[name]` is the process."""

    def __init__(self, site):
        self.site, self.network, self.client = site, network.Network(), Client(site)
        self.nodes = {name: Replica(self, name) for name in REPLICAS}
        self.members, self.flags, self.shim = [], [], site.data / "shim.so"
        # The zone of each replica, gateway or SDK that has one. A change counts from its next start.
        self.zones = {}

    def __getitem__(self, name):
        return self.nodes[name]

    async def prepare(self):
        (self.site.data / "disk").mkdir(parents=True)
        await self.network.create()
        await command("mount", "--mkdir", "--bind", self.site.data / "disk", self.site.disk)
        await command("cc", "-shared", "-fPIC", "-O1", Path(__file__).with_name("shim.c"), "-o", self.shim, "-ldl")

    def secure(self):
        """Use TLS and tokens. This comes before anything is started."""
        site = self.site
        site.credentials = site.data / "credentials"
        credentials.make(site.options.gavel, site.credentials, len(site.gateways))
        self.client = Client(site)

    def zone_flags(self, name):
        return ["--zone", self.zones[name]] if name in self.zones else []

    def shimmed(self, clock_s):
        return ["env", f"LD_PRELOAD={self.shim}", f"CLOCK_SHIFT_S={clock_s}"]

    def plan(self, count=5, *flags, key_retention_s=DAY_S):
        """Names the members, in an order that depends on the seed."""
        self.members = self.site.rng.sample(FOUNDERS, count)
        self.flags = [*flags, "--key-retention", f"{key_retention_s}s"]
        self.site.endpoints = self.site.gateways or self.members
        self.site.note("settings", key_retention_s=key_retention_s)
        return list(self.members)

    async def found(self, count=5, *flags, **settings):
        """Starts a new cluster, and gives its members. The first of them leads."""
        names = self.plan(count, *flags, **settings)
        await self.format(*names, alone=count == 1)
        await self.start(*names)
        await self.open()
        return names

    async def format(self, *names, alone=False, check=True):
        init = [self.site.options.gavel, "cluster", "init", "--cluster", CLUSTER]
        # Older releases let any directory found a group of one.
        init += ["--alone"] if alone and await releases.offers(self.site, "cluster", "init", "--alone") else []
        for name in names:
            await command(*init, "--data", self[name].data, "--name", name, check=check)

    async def open(self):
        """Once the replicas serve, has the first of them lead, and starts the gateways."""
        await self.await_ready(*self.members)
        await self.lead(self.members[0])
        for name in self.site.gateways:
            gateway = self.nodes[name] = nodes.gateway(self.site, name, self.members)
            gateway.argv = [*network.enter(name), *gateway.argv, *self.zone_flags(name)]
            await gateway.start()
        await self.await_ready(*self.site.gateways)
        await asyncio.sleep(LISTING_S if self.site.gateways else 0)

    @property
    def door(self):
        """The endpoint that pinned programs are given: a standalone gateway, or else a replica that did not lead first."""
        return self.site.endpoints[1]

    async def start(self, *names):
        await asyncio.gather(*(self[name].start() for name in names))

    async def kill(self, *names):
        await asyncio.gather(*(self[name].kill() for name in names))

    async def restart_with_clock(self, name, clock_s):
        await self.kill(name)
        self[name].clock_s = clock_s
        await self.start(name)
        await self.await_ready(name)

    async def replace_disk_if_stopped(self, name):
        """A replica may refuse a bad disk by stopping. Its operator then gives it an empty one."""
        if not await until(lambda: self.status(name), 2):
            await self[name].wipe()
            await self.start(name)

    @contextmanager
    def paused(self, *names):
        for name in names:
            self[name].signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for name in names:
                self[name].signal(signal.SIGCONT)

    @contextmanager
    def slow_disks(self, sync_ms, *names):
        for name in names:
            self[name].sync_delay.write_text(str(sync_ms))
        try:
            yield
        finally:
            for name in names:
                self[name].sync_delay.unlink()

    async def status(self, name):
        return await self.client.http[name].get("/v1/status", self.client.admin_token) or {}

    async def metric(self, name, metric):
        """The first sample of that name, or None."""
        text = await self.client.http[name].get("/metrics", self.client.admin_token, parse=bytes.decode)
        found = re.search(rf"(?m)^{metric}\b\S* (\S+)", text or "")
        return found and float(found[1])

    async def leader(self, among=None):
        async def find():
            names = among or self.members
            statuses = await asyncio.gather(*map(self.status, names))
            return next(
                (name for name, each in zip(names, statuses, strict=True) if each.get("role") == "leader"), None
            )

        return await need("a leader", find)

    async def home_of(self, endpoint):
        """The replica that answers for a gateway, standalone or embedded."""
        return (await need(f"the status of {endpoint}", lambda: self.status(endpoint)))["name"]

    async def are_ready(self, *names):
        looks = (self.client.http[name].get("/readyz", self.client.admin_token, parse=lambda _: True) for name in names)
        return all(await asyncio.gather(*looks))

    async def await_ready(self, *names):
        await need(f"{', '.join(names)} to serve", lambda: self.are_ready(*names))

    def admin_argv(self, *argv, through=None):
        return [self.site.options.gavel, *argv, "--json", *self.site.reach("admin", through or self.members)]

    async def admin(self, *argv, through=None):
        """Whether the command succeeded."""
        code, output = await command(*self.admin_argv(*argv, through=through), check=False)
        self.site.note("admin", command=" ".join(map(str, argv)), ok=code == 0, output=output[:500])
        return code == 0

    async def insist(self, *argv):
        await need(f"`{' '.join(map(str, argv))}` to succeed", lambda: self.admin(*argv, "--timeout", "10s"))

    async def lead(self, name):
        async def leads():
            await self.admin("cluster", "lead", name, "--timeout", "2s")
            return (await self.status(name)).get("role") == "leader"

        await need(f"{name} to lead", leads)

    async def back_up(self):
        await self.insist("cluster", "backup", self.site.data / "backup")

    async def reopen(self):
        """False if it is refused."""
        return not await releases.offers(self.site, "cluster", "reopen") or await self.admin("cluster", "reopen")

    async def fail_over(self):
        await self.kill(leader := await self.leader())
        await asyncio.sleep(1)
        await self.start(leader)
        await self.await_ready(*self.members)

    async def crash(self):
        """Kills every replica, and starts them again."""
        with self.site.outage():
            await self.kill(*self.members)
            await self.start(*self.members)
            await self.await_ready(*self.members)

    async def restore(self, clock_s=0, *flags):
        """Loses every replica, and restores the first on a machine with that clock. Starts none. False if it is refused."""
        for name in self.members:
            await self[name].wipe()
            self[name].clock_s = 0
        first, site = self[self.members[0]], self.site
        argv = ["cluster", "restore", site.data / "backup", "--data", first.data, "--witness", first.witness]
        argv += ["--name", first.name, "--peers", ",".join(map(site.peer, self.members)), *flags]
        # As `--now $(date)` would, this reads the restoring machine's own clock.
        argv += ["--now", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + clock_s))]
        code, output = await command(*self.shimmed(clock_s), site.options.gavel, *argv, check=False)
        site.note("admin", command="cluster restore", ok=code == 0, output=output[:500])
        return code == 0
