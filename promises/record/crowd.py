"""Hundreds of streams from one machine, each kept as an SDK would keep it. The machine's load goes through them."""

import asyncio
import time
from collections import Counter

from ..plan import CROWD, FOUNDERS
from .load import Load
from .member import Member
from .probes import ProbeWorker

CALLS_PER_S, ONE_WORKER_IN = 2, 10


class Crowd(Load):
    """Besides a machine's usual load, each stream repeats and reads recent keys. Some are also workers."""

    def __init__(self, site, client):
        super().__init__(site, client)
        self.node_at = {site.listen(node): node for node in FOUNDERS + site.gateways}
        self.listings = set()
        self.counts, self.members = {}, []
        # The members that calls go through. Where some will be turned away, each joins once it has been let in.
        self.callers = []

    async def run(self):
        self.members = [
            Member(self, None if n % ONE_WORKER_IN else ProbeWorker(self.site, self, f"worker-crowd{n}"))
            for n in range(CROWD // (len(self.site.hosts) - len(FOUNDERS)))
        ]
        self.callers = [member for member in self.members if not member.meets_limit]
        async with asyncio.TaskGroup() as group:
            keepers = [group.create_task(each) for each in (self._report(), *(m.run() for m in self.members))]
            await asyncio.gather(super().run(), self._chatter())
            self.members, self.callers = [], []
            for keeper in keepers:
                keeper.cancel()

    async def route(self):
        if not self.callers:
            return await super().route()
        member = self.rng.choice(self.callers)
        stream = await member.serving_stream()
        return member.endpoint, "crowd", stream

    async def _chatter(self):
        calls, last = set(), time.time()
        async with asyncio.TaskGroup() as group:
            while last < self.progress.until:
                await asyncio.sleep(0.01)
                due, last = min(time.time() - last, 0.5) * CALLS_PER_S * len(self.callers), time.time()
                # Callers that are kept waiting ask for no more, beyond two seconds' worth.
                room = 2 * CALLS_PER_S * len(self.callers) - len(calls)
                for _ in range(min(int(due + self.rng.random()), room) if self.saved else 0):
                    verb, work = self.rng.choice(["get", "submit"]), self.rng.choice(self.saved[-200:])
                    calls.add(call := group.create_task(self.attempt(verb, work, "saved")))
                    call.add_done_callback(calls.discard)

    def note_addresses(self, endpoint, addresses):
        if (listing := (endpoint, *sorted(addresses))) not in self.listings:
            self.listings.add(listing)
            self.site.note("listing", endpoint=endpoint, nodes=[self.node_at.get(each, each) for each in addresses])

    def count(self, endpoint, what):
        self.counts.setdefault(endpoint, Counter())[what] += 1

    async def _report(self):
        while True:
            await asyncio.sleep(1 - time.time() % 1)
            for member in self.members:
                if member.serving.is_set():
                    self.count(member.endpoint, "streams")
            counts, self.counts = self.counts, {}
            for endpoint, counted in counts.items():
                self.site.note("crowd", endpoint=endpoint, second=round(time.time()), **counted)
