"""Where an incident's nodes are, and how it says what it did."""

import asyncio
import random
import time
from contextlib import contextmanager
from pathlib import Path

from ...plan import REPLICAS, number
from ...record.site import API_PORT, GATEWAY_PORT, PEER_PORT, SHARD_PORT, Site
from . import network

DAY_S = 86400
# A host name, which an incident may give an address for each endpoint.
EVERY_ENDPOINT = "gavel.test"


class NotAsPlanned(Exception):
    """The incident could not be brought about, so its record proves less than it should."""


async def until(condition, patience_s):
    """The first true value of a function, or of what it gives to await. After that long, its last false one."""
    deadline = time.time() + patience_s
    while True:
        value = condition()
        value = await value if asyncio.iscoroutine(value) else value
        if value or time.time() > deadline:
            return value
        await asyncio.sleep(0.05)


async def need(what, condition, patience_s=20):
    if not (value := await until(condition, patience_s)):
        raise NotAsPlanned(f"waited {patience_s} s for {what}")
    return value


class Scene(Site):
    """One recorder sees every machine here, so all of its times are from one clock."""

    def __init__(self, options):
        super().__init__(options)
        self.stock_shards, self.probe_shards = [f"shard-{n}" for n in range(4)], []
        # A short name for the nodes' folder, since the path of PostgreSQL's socket is limited to 107 bytes.
        self.disk = Path("/run/disk")
        # Where each stock shard runs, if not beside the other programs.
        self.machines = {}
        self.rng = random.Random(f"{options.seed} {options.name}")

    def note_run(self):
        facts = {"machines": 1, "gateways": len(self.gateways), "secure": False}
        self.note("run", scenario="incidents", incident=self.options.name, seed=self.options.seed, **facts)

    def address(self, node):
        if node == EVERY_ENDPOINT:
            return node, self.address(self.endpoints[0])[1]
        if node in REPLICAS or node in self.gateways:
            return network.address(node), API_PORT if node in REPLICAS else GATEWAY_PORT
        return network.address(self.machines.get(node, network.PROGRAMS)), SHARD_PORT + number(node)

    def peer(self, replica):
        return f"{replica}={network.address(replica)}:{PEER_PORT}"

    def trial(self, promise, what, got, *wanted):
        """Records something that no key's history shows, with what the documents allow it to be."""
        self.note("trial", promise=promise, what=what, got=got, wanted=wanted)

    @contextmanager
    def outage(self):
        """A time with no majority of sound replicas, in which no service is owed."""
        began = time.time()
        try:
            yield
        finally:
            self.note("outage", began=began)
