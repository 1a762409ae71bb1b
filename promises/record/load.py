"""The clients: new work at a steady rate with a burst at each fault, retried, repeated, contradicted and read back."""

import asyncio
import itertools
import math
import random
import time
import uuid
from dataclasses import dataclass, field

from ..plan import POSTGRES_SHARDS, is_timed
from .clock import Progress

MOST_IN_FLIGHT, BURST, RIVAL_AMOUNT = 3000, 6, 1000
CONTESTS_PER_S, PADDING = 4, 16_000
FINAL_CODES = {"ok", "key_reused", "key_expired", "invalid"}


@dataclass
class Work:
    noun: str
    key: str
    body: dict
    # The stock shards on which the item named by the key may change.
    stock_shards: list = field(default_factory=list)
    amount: int = 1
    began: float = field(default_factory=time.time)
    saved_at: float = math.inf
    # How the key is written in a request, if in another letter case.
    spelt: str | None = None


def timed_key(moment, rng):
    return str(
        uuid.UUID(int=int(moment * 1000) << 80 | 7 << 76 | rng.getrandbits(12) << 64 | 2 << 62 | rng.getrandbits(62))
    )


def part(shard, item, amount):
    if shard in POSTGRES_SHARDS:
        return {"shard": shard, "payload": {"function": "put", "args": {"item": item, "amount": amount}}}
    return {"shard": shard, "payload": {"item": item, "add": amount}}


class Load:
    def __init__(self, site, client):
        self.site, self.client = site, client
        self.rng = random.Random(f"{site.options.seed} {site.index}")
        self.serials, self.tasks, self.works, self.saved = itertools.count(), set(), [], []
        self.endpoints = site.endpoints
        self.progress = Progress()

    async def run(self):
        usual = {self._transaction: 55, self._job: 35, self._rivals: 3, self._old_key: 7}
        contests = {self._cancel_in_a_race: 1}
        contests |= {self._conflict: 1} if self.site.probe_shards else {}
        contests |= {self._large_job: 2} if self.site.options.scenario == "overload" else {}
        await asyncio.gather(
            self._begin(usual, self.site.options.rate),
            self._begin(contests, CONTESTS_PER_S),
        )

    async def _begin(self, shares, rate):
        owed, last = 0, time.time()
        async with asyncio.TaskGroup() as group:
            while last < self.progress.until:
                await asyncio.sleep(0.01)
                now = time.time()
                factor = BURST if self.progress.is_in_a_burst(now) else 1
                owed, last = owed + min(now - last, 0.5) * rate * factor, now
                while owed >= 1:
                    owed -= 1
                    if len(self.tasks) < MOST_IN_FLIGHT:
                        task = group.create_task(self.rng.choices(list(shares), list(shares.values()))[0]())
                        self.tasks.add(task)
                        task.add_done_callback(self.tasks.discard)

    def declare(self, work, **facts):
        self.works.append(work)
        self.site.note("work", noun=work.noun, key=work.key, **facts)
        return work

    def new_key(self):
        return f"k{self.site.index}-{next(self.serials)}"

    def is_forgotten(self, work):
        """A restore forgets the keys from between these two moments, so only those that carry their time are sent again."""
        backup_at, disaster_at = self.progress.backup_at, self.progress.disaster_at
        return work.began < disaster_at < time.time() and work.saved_at > backup_at and not is_timed(work.key)

    async def route(self):
        """The endpoint for an attempt, the way there, and the stream if that is not the client's own."""
        return self.rng.choice(self.endpoints), self.rng.choice(["http", "grpc"]), None

    async def attempt(self, verb, work, wait=None):
        endpoint, via, stream = await self.route()
        if verb != "submit":
            return await self.client.call(verb, work.noun, work.key, endpoint, via, stream=stream)
        answer = await self.client.call(
            verb, work.noun, work.key, endpoint, via, work.body, wait, stream=stream, amount=work.amount
        )
        if answer["code"] == "ok" and work.saved_at == math.inf:
            work.saved_at = time.time()
            self.saved.append(work)
        return answer

    async def submit(self, work, wait, tries=8):
        answer = {"code": "unsent"}
        for n in range(tries):
            if self.is_forgotten(work) or (answer := await self.attempt("submit", work, wait))["code"] in FINAL_CODES:
                break
            await asyncio.sleep(self.rng.uniform(0.5, 1.5) * min(0.05 * 2**n, 1))
        return answer

    async def _follow(self, work, waits):
        """A quarter of the keys get one try, so that a refusal or a silence is the last word on them."""
        wait, tries = self.rng.choice(waits), self.rng.choice([1, 8, 8, 8])
        twins = 2 if self.rng.random() < 0.1 else 1
        answer, *_ = await asyncio.gather(*(self.submit(work, wait, tries) for _ in range(twins)))
        if answer.get("applied") and work.stock_shards:
            await self.client.read_stock(self.rng.choice(work.stock_shards), work.key, after=answer["state"])
        if self.rng.random() < 0.4:
            await self.attempt("get", work)

    def _new_transaction(self, key, doomed=False, **extras):
        site = self.site
        shards = self.rng.sample(
            site.stock_shards * 2 + site.probe_shards + site.postgres_shards, self.rng.choice([2, 2, 3])
        )
        shards = list(dict.fromkeys(shards))
        parts = [part(shard, key, -1 if doomed and shard == shards[0] else 1) for shard in shards]
        work = Work("transaction", key, {"parts": parts} | extras, [s for s in shards if s in site.stock_shards])
        return self.declare(work, shards=shards, doomed=doomed, vote_timeout_ms=extras.get("vote_timeout_ms", 30000))

    async def _transaction(self):
        key, extras, draw = self.new_key(), {}, self.rng.random()
        if draw < 0.1:
            key = timed_key(time.time(), self.rng)
        elif draw < 0.2:
            extras["vote_timeout_ms"] = 1000
        elif draw < 0.5:
            extras["jobs"] = [{"queue": "probes", "payload": "0 0 -"}]
            self.declare(Work("job", f"{key}.job-0", {}), parent=key, **extras["jobs"][0])
        await self._follow(
            self._new_transaction(key, self.rng.random() < 0.1, **extras), ["saved", "decided", "applied"]
        )

    async def _rivals(self):
        """Two bodies race for one key."""
        work = self._new_transaction(self.new_key())
        parts = [part(each["shard"], work.key, RIVAL_AMOUNT) for each in work.body["parts"]]
        rival = Work(work.noun, work.key, {"parts": parts}, amount=RIVAL_AMOUNT)
        await asyncio.gather(self.submit(work, "decided"), self.submit(rival, "decided"))

    async def _job(self):
        rng = self.rng
        queue = rng.choice(["programs", "probes", "probes"])
        shards = [rng.choice(self.site.stock_shards)] if queue == "programs" and rng.random() < 0.15 else []
        payload = f"{rng.choice([0, 0, 0.2, 1.5])} {rng.choice([0] * 8 + [1, 2])} {shards[0] if shards else '-'}"
        extras = [{}, {}, {}, {"at_most_once": True}, {"delay_ms": 2000}, {"max_attempts": 2}]
        body = {"queue": queue, "payload": payload, "backoff_ms": 50} | rng.choice(extras)
        work = self.declare(Work("job", self.new_key(), body, shards), shards=shards, **body)
        await self._follow(work, ["saved", "saved", "started", "finished"])
        if rng.random() < 0.08:
            await self.attempt("cancel", work)

    def _new_job(self, payload, **options):
        body = {"queue": "probes", "payload": payload} | options
        return self.declare(Work("job", self.new_key(), body), shards=[], **body)

    async def _cancel_in_a_race(self):
        """A cancellation races with the job's submission, its start and its end. Afterwards the job is submitted again."""
        work = self._new_job(f"{self.rng.choice([0, 0.05, 1.5])} 0 -", delay_ms=self.rng.choice([0, 50, 2000]))

        async def cancel():
            await asyncio.sleep(self.rng.uniform(0, 0.15))
            await self.attempt("cancel", work)

        await asyncio.gather(self.submit(work, "saved"), cancel())
        await self.submit(work, "saved", 1)

    async def _conflict(self):
        """A job is submitted while a transaction holds its key. One shard never votes, so that one must abort."""
        job, key, shard = self._new_job("0 0 -"), self.new_key(), self.rng.choice(self.site.probe_shards)
        parts = [{"shard": shard, "payload": {"item": key, "add": -1, "withhold_vote": True}}]
        body = {"parts": parts, "jobs": [job.body | {"key": job.key}], "vote_timeout_ms": 300}
        holder = self.declare(Work("transaction", key, body), shards=[shard], doomed=True, vote_timeout_ms=300)
        if (await self.submit(holder, "saved"))["code"] == "ok":
            await self.submit(job, "saved", self.rng.choice([1, 8]))

    async def _large_job(self):
        """These fill their queue."""
        work = self._new_job("0 0 -" + " " * PADDING, delay_ms=2000)
        await self.submit(work, "saved", self.rng.choice([1, 3]))

    async def _old_key(self):
        if self.saved:
            work = self.rng.choice(self.saved)
            await (self.submit(work, "saved", 2) if self.rng.random() < 0.7 else self.attempt("get", work))
