"""Applications that move money between two PostgreSQL servers with their own SQL, while everything fails in turn."""

import asyncio
import os
import signal
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from ..record import ending, postgres
from ..record.load import Work
from ..record.nodes import Node
from .clocks import restore_rightly
from .rig import failovers, network
from .rig.cluster import Cluster
from .rig.load import Load
from .rig.queues import Json
from .rig.scene import need, until
from .rig.sdks import Agent

FIRST, SECOND = SHARDS = ["debits", "credits"]
QUEUE, APPS, CALLERS, ACCOUNTS = "receipts", 3, 12, 500
ORPHAN_S, PATIENCE_S = 12, 40
# No constraint hides a repeated effect. The trigger runs within PREPARE, so a crash can come between two of those.
SCHEMA = f"""
CREATE TABLE entries (key text, try text, prepare_s float);
CREATE INDEX ON entries (key);
CREATE TABLE accounts AS SELECT generate_series(1, {ACCOUNTS}) AS id, 0 AS balance;
CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(NEW.prepare_s); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER linger AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION linger();
"""


class Ledger:
    """Two servers, their adapters, and the applications. Keys that `are_kept` are repeated, and read in the end."""

    def __init__(self, cluster: Cluster, load: Load, are_kept: bool) -> None:
        self.cluster, self.load, self.site, self.rng, self.are_kept = cluster, load, cluster.site, load.rng, are_kept
        self.servers = {shard: postgres.Server(self.site, f"postgres-{n}") for n, shard in enumerate(SHARDS)}
        self.apps: list[Agent] = []
        self.works: list[Work] = []
        self.callers: set[asyncio.Task[None]] = set()

    def url(self, shard: str) -> str:
        return f"postgres:///postgres?user=postgres&host={self.servers[shard].data}"

    async def sql(self, shard: str, text: str) -> list[list[str]]:
        rows: list[list[str]] = await self.servers[shard].sql("postgres", text)
        return rows

    async def start(self) -> None:
        site = self.site
        site.postgres_shards = []
        await asyncio.gather(*(server.create() for server in self.servers.values()))
        for shard in SHARDS:
            await self.sql(shard, SCHEMA)
            argv = [site.options.gavel, "shard", "postgres", "--name", shard, "--url", self.url(shard), "--branches"]
            argv += site.reach("shard", site.endpoints)
            self.cluster.nodes[shard] = Node(site, shard, argv)  # type: ignore[assignment]
        await self.cluster.start(*SHARDS)
        await self.load.await_shards(*SHARDS)
        self.reader, *self.apps = [await self.new_app() for _ in range(1 + APPS)]
        worker = await self.load.worker("python", QUEUE)
        worker.on_start = lambda key: self.load.spawn(self._look_for_rows(key))

    async def new_app(self) -> Agent:
        site = self.site
        argv = [*network.enter(network.PROGRAMS), site.options.sdks / "target/sdk-tools/python/bin/python", "-P"]
        argv += [
            Path(__file__).with_name("ledger_app.py"),
            *(it for shard in SHARDS for it in (shard, self.url(shard))),
        ]
        env = os.environ | {"GAVEL_ENDPOINTS": ",".join(map(site.listen, site.endpoints))}
        app: Agent = await Agent(site, "python", f"app-{next(self.load.serials)}").start(argv, env)
        await asyncio.wait_for(app.ask({"do": "look", "key": ""}), PATIENCE_S)
        return app

    async def _look_for_rows(self, job: str) -> None:
        key = job.removesuffix(".job-0")
        for shard, tries in (await self.reader.ask({"do": "look", "key": key}))["seen"].items():
            if tries is not None:
                self.site.note("stock", key=key, shard=shard, count=len(tries), reserved=0, for_job=job)

    async def _call(self, work: Work, app: Agent, account: int) -> Json:
        if app.may_exit:
            return {"code": "unsent"}
        rng, began = self.rng, time.time()
        order = {"do": "transfer", "key": work.key, "jobs": work.body.get("jobs", []), "account": account}
        order |= {"think_s": rng.uniform(0.1, 0.4), "prepare_s": rng.choices([0, 0.3], [4, 1], k=2)}
        order |= {"raises": rng.random() < 0.05, "deadline_s": rng.choice([1, 20, 20])}
        asking = asyncio.create_task(app.ask(order))
        await asyncio.wait([asking, app.reader], return_when=asyncio.FIRST_COMPLETED)
        answer: Json = {"code": "ok"} | (asking.result() if asking.done() else {"code": "unanswered"})
        asking.cancel()
        self.site.note("branch_call", key=work.key, app=app.name, began=began, answer=answer)
        if self.are_kept:
            self.load.note_call("submit", work, app.name, "python", began, answer)
        return answer

    async def _one_key(self) -> None:
        """It may be sent by two applications at once, and sent again. After an error it may be given up."""
        rng, load = self.rng, self.load
        if self.are_kept and rng.random() < 0.4:
            work, _ = load.transaction_with_job(SHARDS, QUEUE)
        else:
            work = load.transaction(SHARDS, declared=self.are_kept)
        self.works.append(work)
        copies = 2 if self.are_kept and rng.random() < 0.2 else 1
        for _ in range(3 if self.are_kept else 1):
            # Copies lock different rows, so that both can get as far as the cluster.
            calls = (self._call(work, app, rng.randint(1, ACCOUNTS)) for app in rng.sample(self.apps, copies))
            codes = {answer["code"] for answer in await asyncio.gather(*calls)}
            await asyncio.sleep(0 if codes == {"ok"} else 0.3)
            if rng.random() > (0.1 if codes == {"ok"} else 0.6):
                return

    @asynccontextmanager
    async def transferring(self) -> AsyncIterator[None]:
        is_over = asyncio.Event()

        async def call() -> None:
            while not is_over.is_set():
                # A key that waits for a frozen application or a lock does not stop the load.
                self.callers.add(task := asyncio.create_task(self._one_key()))
                await asyncio.wait([task], timeout=2)

        callers = asyncio.gather(*(call() for _ in range(CALLERS)))
        try:
            yield
        finally:
            is_over.set()
            await callers
        await asyncio.gather(*self.callers)

    async def prepared(self) -> dict[str, float]:
        """Each prepared branch, with its age."""
        query = "SELECT gid, extract(epoch FROM now() - prepared) FROM pg_prepared_xacts"
        found = await asyncio.gather(*(self.sql(shard, query) for shard in SHARDS))
        return {gid: float(age) for rows in found for gid, age in rows}

    @asynccontextmanager
    async def in_mid_commit(self) -> AsyncIterator[None]:
        """The replicas stand still with branches prepared, whose submissions they will read after the harm."""
        while True:
            began = time.time()
            await asyncio.sleep(1)
            with self.site.outage(), self.cluster.paused(*self.cluster.members):
                await asyncio.sleep(0.25)
                if fresh := [gid for gid, age in (await self.prepared()).items() if age < time.time() - began]:
                    self.site.note("prepared", count=len(fresh))
                    yield
                    return

    async def kill_apps(self) -> None:
        await asyncio.gather(*(app.kill() for app in self.apps))

    async def freeze(self, apps: list[Agent]) -> bool:
        """They stay frozen only if a branch that was prepared just before is still so well after any commit."""
        await asyncio.sleep(1)
        for app in apps:
            app.process.send_signal(signal.SIGSTOP)
        fresh = {gid for gid, age in (await self.prepared()).items() if age < 1}
        await asyncio.sleep(2.5)
        if fresh & set(await self.prepared()):
            return True
        for app in apps:
            app.process.send_signal(signal.SIGCONT)
        return False

    async def replace_apps(self) -> None:
        self.apps = list(await asyncio.gather(*(self.new_app() for _ in range(APPS))))

    async def expect_ended(self, after: str, within_s: float = PATIENCE_S) -> None:
        """Those that are prepared now are seen to be so for no longer than that."""
        left = await self.prepared()
        oldest = dict(left)
        while left and max(left.values()) <= within_s:
            await asyncio.sleep(0.2)
            left = {gid: age for gid, age in (await self.prepared()).items() if gid in left}
            oldest |= left
        self.site.note("ended", after=after, branches=len(oldest), oldest_s=max(oldest.values(), default=0))
        self.site.trial("orphans", f"branches that are prepared for over {within_s} s after {after}", left, {})

    async def read_back(self) -> None:
        await self.expect_ended("the last fault")
        tries: dict[str, dict[str, list[str]]] = defaultdict(lambda: {shard: [] for shard in SHARDS})
        for shard, sign in (FIRST, -1), (SECOND, 1):
            rows = await self.sql(shard, "SELECT key, try FROM entries ORDER BY try")
            for key, name in rows:
                tries[key][shard].append(name)
            [[total]] = await self.sql(shard, "SELECT sum(balance) FROM accounts")
            self.site.trial("ledgers", f"the balances of {shard}", int(total), sign * len(rows))
        for work in self.works:
            self.site.note("branch_rows", key=work.key, tries=tries[work.key])
            for shard, names in tries[work.key].items() if self.are_kept else ():
                self.site.note("stock", key=work.key, shard=shard, count=len(names), reserved=0, final=True)
        committed = [work for work in self.works if tries[work.key][FIRST]]
        await need("a hundred commits", lambda: len(committed) >= 100, 0)
        if self.are_kept:
            await ending.each(((work,) for work in committed[-50:]), self.load.await_end, 16)


async def _begin(cluster: Cluster, load: Load, are_kept: bool) -> Ledger:
    await cluster.found(3)
    await load.start()
    await (ledger := Ledger(cluster, load, are_kept)).start()
    return ledger


async def branches_across_crashes(cluster: Cluster, load: Load) -> None:
    """With branches prepared, applications die and freeze, and adapters and databases crash. Then leaders fail."""
    ledger = await _begin(cluster, load, are_kept=True)
    async with ledger.transferring():
        # The short deadlines pass with submissions on their way.
        for _ in range(4):
            async with ledger.in_mid_commit():
                await asyncio.sleep(1.2)

        async with ledger.in_mid_commit():
            await ledger.kill_apps()
        await asyncio.gather(ledger.expect_ended("the applications died", ORPHAN_S), ledger.replace_apps())

        for shard, server in ledger.servers.items():
            async with ledger.in_mid_commit():
                await asyncio.gather(ledger.kill_apps(), cluster.kill(shard))
            await ledger.replace_apps()
            await cluster.start(shard)
            async with ledger.in_mid_commit():
                await server.kill()
            await asyncio.sleep(1)
            await server.serve()

        # They wake after their branches have been ended for them, and go on where they were.
        frozen = ledger.apps[:-1]
        await need("frozen applications to leave a branch unsubmitted", lambda: ledger.freeze(frozen), PATIENCE_S)
        async with failovers.recurring(cluster):
            for shard in SHARDS:
                with cluster.paused(shard):
                    await asyncio.sleep(2)
            await ledger.expect_ended("the applications froze")
            for app in frozen:
                app.process.send_signal(signal.SIGCONT)
            await asyncio.sleep(3)
            await ledger.kill_apps()
            await ledger.replace_apps()
            await asyncio.sleep(3)
    await ledger.read_back()


async def branches_across_a_restore(cluster: Cluster, load: Load) -> None:
    """The cluster is lost with transactions that only the first database has committed, and others that neither has."""
    ledger = await _begin(cluster, load, are_kept=False)

    async def is_torn() -> bool:
        first, second = [await ledger.sql(shard, "SELECT count(*) FROM entries") for shard in SHARDS]
        return first != second

    async with load.at_rest():
        async with ledger.transferring():
            await asyncio.sleep(2)
            await cluster.back_up()
            await asyncio.sleep(2)
            for _ in range(5):
                async with ledger.in_mid_commit():
                    await asyncio.gather(cluster.kill(SECOND), ledger.servers[SECOND].kill())
                await asyncio.sleep(1.5)
                await ledger.kill_apps()
                await ledger.servers[SECOND].serve()
                if await is_torn():
                    break
                await asyncio.gather(cluster.start(SECOND), ledger.replace_apps())
        await cluster.kill(*cluster.members)
        await need("a transaction that only the first database has committed", is_torn, 0)
        await cluster.start(SECOND)
        await restore_rightly(cluster, load)
        await ledger.expect_ended("a restore", 2 * PATIENCE_S)
    await ledger.replace_apps()
    count = len(ledger.works)
    async with ledger.transferring():
        await until(lambda: len(ledger.works) > count + 100, PATIENCE_S)
    await ledger.read_back()


INCIDENTS = [branches_across_crashes, branches_across_a_restore]
