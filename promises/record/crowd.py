"""Hundreds of streams from one machine, each kept as an SDK would keep it. The machine's load goes through them."""

import asyncio
import random
import time
from collections import Counter

from ..plan import CROWD, FOUNDERS
from ..wire.paced import PacedExchange
from .load import Load
from .probes import ProbeWorker

CALLS_PER_S, ONE_WORKER_IN, HEARTBEAT_S, PATIENCE_S = 2, 10, 0.8, 0.25


def _spread(seconds):
    return seconds * random.uniform(0.5, 1.5)


class Member:
    """One process of the crowd. It is slower than an SDK to leave a silent stream, since it searches only afterwards."""

    def __init__(self, crowd, worker):
        self.crowd, self.site, self.worker = crowd, crowd.site, worker
        self.round = random.sample(FOUNDERS, len(FOUNDERS))
        self.replica = self.stream = None
        self.patience_s, self.found = PATIENCE_S, asyncio.Event()

    async def run(self):
        await asyncio.sleep(random.uniform(0, 2))
        while True:
            self.replica, self.stream = await self._search()
            try:
                why = await self._use(self.stream)
            finally:
                self.stream.close()
            self.crowd.count(self.replica, why)
            self._go_last(self.replica)
            if suggested := self.crowd.replica_at.get((self.stream.leave or {}).get("address")):
                self.round.sort(key=lambda replica: replica != suggested)

    def _go_last(self, replica):
        self.round.sort(key=lambda each: each == replica)

    async def _use(self, stream):
        self.found.set()
        if self.worker:
            self.worker.adopt(stream)
        beat_at = 0
        while stream.usable and not self._is_silent(stream):
            await asyncio.sleep(0.1)
            if self.worker and time.time() > beat_at:
                beat_at = time.time() + HEARTBEAT_S
                self.worker.tick()
        self.found.clear()
        if not stream.leave:
            return "silent" if stream.usable else "broken"
        if "problem" in stream.leave:
            return "sent_away"
        deadline = time.time() + 0.3
        while stream.waiting and time.time() < deadline:
            await asyncio.sleep(0.05)
        return "moved"

    def _is_silent(self, stream):
        self.patience_s = max(PATIENCE_S, stream.patience_s)
        since = stream.heard_at if self.worker else max(stream.heard_at, stream.owed_since)
        return (self.worker or stream.waiting) and time.time() - since > 3 * self.patience_s

    def _count_frame(self, replica, stream, frame):
        counts = self.crowd.count(replica, "frames")
        # A stream that is refused or sent away sends nothing more, so its pace can only hold up a dial.
        if frame["pace_ms"] and "problem" in (stream.leave or {}):
            counts["rests"] += 1
        elif frame["pace_ms"]:
            counts["paced_workers" if self.worker else "paced_clients"] += 1
            counts["pace_ms"] = max(counts["pace_ms"], frame["pace_ms"])

    async def _dial(self, replica):
        self.crowd.count(replica, "dials")
        return await PacedExchange.dial(
            self.site.address(replica),
            self.crowd.client.tls,
            self.site.token("worker" if self.worker else "client"),
            self.worker.hear if self.worker else lambda *_: None,
            lambda stream, frame: self._count_frame(replica, stream, frame),
        )

    async def _search(self):
        dials, pauses, free_at = {}, {}, {}
        head_start, next_at, rest_until = self.patience_s / 2, 0, 0
        try:
            while True:
                free = next((replica for replica in self.round if replica not in dials.values()), None)
                wait_s = max(next_at, rest_until, free_at.get(free, 0)) - time.time() if free else None
                if free and wait_s <= 0:
                    head_start = min(2 * head_start, 2) if dials else head_start
                    dials[asyncio.create_task(self._dial(free))], next_at = free, time.time() + _spread(head_start)
                    self._go_last(free)
                elif not dials:
                    await asyncio.sleep(wait_s)
                else:
                    for dial in (await asyncio.wait(dials, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED))[0]:
                        replica, stream = dials.pop(dial), dial.result()
                        if stream and stream.welcomed:
                            return replica, stream
                        pauses[replica] = min(2 * pauses.get(replica, 0.01), 0.5)
                        next_at, free_at[replica] = 0, time.time() + _spread(pauses[replica])
                        rest_until = max(rest_until, time.time() + _spread(stream.pace_s) if stream else 0)
        finally:
            for dial in dials:
                if not dial.cancel() and dial.result():
                    dial.result().close()


class Crowd(Load):
    """Besides a machine's usual load, each stream repeats and reads recent keys. Some are also workers."""

    def __init__(self, site, client):
        super().__init__(site, client)
        self.replica_at = {site.listen(replica): replica for replica in FOUNDERS}
        self.counts, self.members = {}, []

    async def run(self, until, bursts):
        self.members = [
            Member(self, None if n % ONE_WORKER_IN else ProbeWorker(self.site, self, f"worker-crowd{n}"))
            for n in range(CROWD // (len(self.site.hosts) - len(FOUNDERS)))
        ]
        async with asyncio.TaskGroup() as group:
            keepers = [group.create_task(each) for each in (self._report(), *(m.run() for m in self.members))]
            await asyncio.gather(super().run(until, bursts), self._chatter(until))
            self.members = []
            for keeper in keepers:
                keeper.cancel()

    async def route(self):
        if not self.members:
            return await super().route()
        member = self.rng.choice(self.members)
        while not (member.found.is_set() and member.stream.usable):
            await asyncio.sleep(0.1)
            await member.found.wait()
        return member.replica, "crowd", member.stream

    async def _chatter(self, until):
        calls, last = set(), time.time()
        async with asyncio.TaskGroup() as group:
            while last < until:
                await asyncio.sleep(0.01)
                due, last = min(time.time() - last, 0.5) * CALLS_PER_S * len(self.members), time.time()
                # Callers that are kept waiting ask for no more, beyond two seconds' worth.
                room = 2 * CALLS_PER_S * len(self.members) - len(calls)
                for _ in range(min(int(due + self.rng.random()), room) if self.saved else 0):
                    verb, work = self.rng.choice(["get", "submit"]), self.rng.choice(self.saved[-200:])
                    calls.add(call := group.create_task(self.attempt(verb, work, "saved")))
                    call.add_done_callback(calls.discard)

    def count(self, replica, what):
        self.counts.setdefault(replica, Counter())[what] += 1
        return self.counts[replica]

    async def _report(self):
        while True:
            await asyncio.sleep(1 - time.time() % 1)
            for member in self.members:
                if member.found.is_set():
                    self.count(member.replica, "streams")
            counts, self.counts = self.counts, {}
            for replica, counted in counts.items():
                self.site.note("crowd", replica=replica, second=round(time.time()), **counted)
