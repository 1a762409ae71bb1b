"""Jobs that PostgreSQL's own transactions enqueue, while relays, the database and the cluster fail."""

import asyncio
import json
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from ..record import ending, postgres
from ..record.load import Work
from ..record.nodes import Node
from ..record.site import command
from .clocks import restore_rightly
from .participants import CANCEL_WAITS
from .rig import failovers, queues
from .rig.cluster import Cluster
from .rig.load import Load
from .rig.scene import need, until
from .rig.sdks import Agent

QUEUE, WRITERS, PATIENCE_S = "from-sql", 4, 30


class Outbox:
    """One database, its relays, and the workers of its queue."""

    def __init__(self, cluster: Cluster, load: Load) -> None:
        self.cluster, self.load, self.site = cluster, load, cluster.site
        self.server = postgres.Server(self.site)
        self.relays: list[str] = []
        self.workers: list[Agent] = []
        # Every key that was given to `gavel.enqueue`, in order, by its concurrency key.
        self.lines: dict[str | None, list[str]] = {}

    async def start(self, *standbys: postgres.Server) -> None:
        site = self.site
        site.postgres_shards = []
        await self.server.create()
        _, schema = await command(site.options.gavel, "outbox", "schema")
        await self.sql(f"BEGIN; {schema} CREATE TABLE orders (key text); COMMIT")
        url = "postgres:///postgres?user=postgres&connect_timeout=2&host="
        url += ",".join(str(server.data) for server in (self.server, *standbys))
        self.relays = ["relay-0", "relay-1"]
        for name in self.relays:
            argv = [site.options.gavel, "outbox", "relay", "--url", url, *site.reach("client", site.endpoints)]
            self.cluster.nodes[name] = Node(site, name, argv)  # type: ignore[assignment]
        await self.cluster.start(*self.relays)
        self.workers = await queues.workers_for(self.load, QUEUE)

    async def sql(self, text: str) -> list[list[str]]:
        rows: list[list[str]] = await self.server.sql("postgres", text)
        return rows

    def new_keys(self, count: int, line: str | None = None) -> list[str]:
        keys = [self.load.new_key() for _ in range(count)]
        self.lines.setdefault(line, []).extend(keys)
        return keys

    async def commit(self, count: int) -> list[str]:
        await self.sql(f"BEGIN; {_orders(keys := self.new_keys(count))} COMMIT")
        return keys

    async def states(self) -> dict[str, str]:
        return dict(await self.sql("SELECT key, state FROM gavel.outbox"))

    def starts(self, key: str) -> int:
        return sum(len(worker.started.get(key, [])) for worker in self.workers)

    async def have_started(self, keys: list[str]) -> bool:
        return bool(await until(lambda: all(map(self.starts, keys)), PATIENCE_S))

    async def expect_service(self, after: str, count: int = 1) -> list[str]:
        keys = await self.commit(count)
        self.site.trial("relays", f"new rows run after {after}", await self.have_started(keys), True)
        return keys

    async def _write(self, line: str | None) -> None:
        """A few transactions on one connection. Any of them may be cut short."""

        def some() -> str:
            return _orders(self.new_keys(self.load.rng.randint(1, 2), line), line)

        with suppress(RuntimeError):
            await self.sql(
                f"""BEGIN; {some()} SELECT pg_sleep({self.load.rng.uniform(0, 0.3)}); COMMIT;
                BEGIN; {some()} SELECT pg_sleep(0.05); ROLLBACK;
                BEGIN; {some()} SAVEPOINT s; {some()} ROLLBACK TO s; {some()} COMMIT;
                BEGIN; SET LOCAL synchronous_commit = off; {some()} COMMIT"""
            )

    @asynccontextmanager
    async def writing(self) -> AsyncIterator[None]:
        is_over = asyncio.Event()

        async def write(line: str | None) -> None:
            while not is_over.is_set():
                await asyncio.gather(self._write(line), asyncio.sleep(0.3))

        writers = asyncio.gather(*(write(f"parcel-{n}" if n % 2 else None) for n in range(WRITERS)))
        try:
            yield
        finally:
            is_over.set()
            await writers

    async def declare(self, forgotten: frozenset[str] = frozenset()) -> None:
        """The application's own table says what committed. No read is owed for keys that a restore has `forgotten`."""
        orders = {key for (key,) in await self.sql("SELECT key FROM orders")}
        await self.have_started(list(orders - forgotten))
        jobs: list[Work] = []
        for line, keys in self.lines.items():
            for key in (key for key in keys if key not in forgotten):
                jobs.append(self.load.job(QUEUE, key))
                self.site.note("enqueued", key=key, committed=key in orders)
            if line:
                self.site.note("turns", turns=[[key] for key in keys if key in orders])
        await ending.each(((job,) for job in jobs if self.starts(job.key)), self.load.await_end, 16)


def _orders(keys: list[str], line: str | None = None) -> str:
    payload, option = json.dumps({"text": ""}), f", concurrency_key => '{line}'" if line else ""
    return "".join(
        f"INSERT INTO orders VALUES ('{key}'); SELECT gavel.enqueue('{QUEUE}', '{payload}', '{key}'{option});"
        for key in keys
    )


async def _begin(cluster: Cluster, load: Load, *standbys: postgres.Server) -> Outbox:
    await cluster.found(3)
    await load.start()
    await (outbox := Outbox(cluster, load)).start(*standbys)
    return outbox


async def outbox_across_crashes(cluster: Cluster, load: Load) -> None:
    """Relays are paused and killed, the database crashes, and leaders fail. One commit comes seconds late."""
    outbox = await _begin(cluster, load)
    async with outbox.writing(), failovers.recurring(cluster):
        await outbox.sql(f"BEGIN; {_orders(outbox.new_keys(3))} SELECT pg_sleep(3); COMMIT")
        for name in outbox.relays:
            await outbox.commit(100)
            with cluster.paused(name):
                await outbox.expect_service(f"{name} is paused")
            await outbox.commit(100)
            await cluster.kill(name)
            await outbox.expect_service(f"{name} is killed")
            await cluster.start(name)
            await outbox.server.kill()
            await outbox.server.serve()
            await outbox.expect_service("the database has crashed")
    await outbox.declare()


async def outbox_database_fails_over(cluster: Cluster, load: Load) -> None:
    """The synchronous standby is away, somebody cancels the waits for it, and then it takes over."""
    standby = postgres.Server(cluster.site, "postgres-1")
    outbox = await _begin(cluster, load, standby)
    await standby.follow(outbox.server)
    await outbox.server.configure(synchronous_standby_names="*")

    async def is_synchronous() -> bool:
        return await outbox.sql("SELECT sync_state FROM pg_stat_replication") == [["sync"]]

    await need("a synchronous standby", is_synchronous)
    async with outbox.writing():
        await outbox.expect_service("a standby has joined")
        await asyncio.sleep(2)
        await standby.kill()
        await outbox.sql(f"SET synchronous_commit = local; {_orders(outbox.new_keys(10))}")
        deadline = time.time() + 4
        while time.time() < deadline:
            await outbox.sql(CANCEL_WAITS)
            await asyncio.sleep(0.05)
        await outbox.server.kill()
        await standby.serve()
        await standby.sql("postgres", "SELECT pg_promote()")
        outbox.server = standby
        await outbox.expect_service("the database has failed over")
        await cluster.fail_over()
    await outbox.declare()


async def _send_without_marking(outbox: Outbox) -> list[str]:
    """Leaves the relays dead, between the cluster's answer and their note of it."""
    await outbox.sql(
        """CREATE OR REPLACE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
        CREATE TRIGGER fail BEFORE UPDATE ON gavel.outbox FOR EACH ROW
        WHEN (NEW.state = 'relayed') EXECUTE FUNCTION fail()"""
    )
    keys = await outbox.expect_service("marks begin to fail", 5)
    await outbox.cluster.kill(*outbox.relays)
    await outbox.sql("DROP TRIGGER fail ON gavel.outbox")
    return keys


async def outbox_across_restores(cluster: Cluster, load: Load) -> None:
    """One backup is restored twice: while the relays are down, and while they run. Some rows are resent in between."""
    site, outbox = cluster.site, await _begin(cluster, load)
    wanted: dict[str, tuple[str, int]] = {}

    async def expect(when: str, keys: list[str], state: str, starts: int) -> None:
        """Those rows come to this, and all earlier ones stay as they were."""
        wanted.update(dict.fromkeys(keys, (state, starts)))

        async def mistakes() -> Counter[str]:
            states = await outbox.states()
            found = {key: (states.get(key), outbox.starts(key)) for key in wanted}
            return Counter(f"{found[key]} for {wanted[key]}" for key in wanted if found[key] != wanted[key])

        async def are_right() -> bool:
            return not await mistakes()

        await until(are_right, PATIENCE_S)
        await asyncio.sleep(0.5)
        site.trial("rows in doubt", f"rows with the wrong state or starts {when}", await mistakes(), {})

    async def while_closed() -> None:
        await expect("at the closed cluster", lost, "in_doubt", 1)

    async with load.at_rest():
        await expect("before the backup", kept := await outbox.commit(50), "relayed", 1)
        await ending.each(((load.job(QUEUE, key, declared=False),) for key in kept), load.await_end, 16)
        await cluster.back_up()
        await expect("after the backup", lost := await outbox.commit(50), "relayed", 1)
        await expect("that were not marked", unmarked := await _send_without_marking(outbox), "waiting", 1)
        lost += unmarked
        await expect("with no relay", unsent := await outbox.commit(20), "waiting", 0)
        await _restore(cluster)
        await cluster.start(*outbox.relays)
        await while_closed()
        await cluster.insist("cluster", "reopen")
        await expect("after the reopening", unsent, "relayed", 1)

        resent = [lost[0], unmarked[0]]
        await outbox.sql("".join(f"SELECT gavel.resend('{key}');" for key in resent))
        await expect("after a resend", resent, "relayed", 2)
        wanted.update(dict.fromkeys(resent, ("in_doubt", 2)))
        lost = unsent
        await restore_rightly(cluster, load, while_closed)
        await expect("after the second reopening", await outbox.commit(20), "relayed", 1)
    await outbox.declare(frozenset(key for key, (state, _) in wanted.items() if state == "in_doubt"))


async def _restore(cluster: Cluster) -> None:
    """It gives the shards no work, so the same backup suits them again."""
    cluster.site.trial("restores", "a sound backup is restored", await cluster.restore(), True)
    await cluster.start(*cluster.members)
    await cluster.await_ready(*cluster.members)


INCIDENTS = [outbox_across_crashes, outbox_across_restores, outbox_database_fails_over]
