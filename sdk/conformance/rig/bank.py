"""Two databases that take branches, with their adapters, and a checker that reads them."""

import subprocess
import time
from collections import Counter
from typing import Any

import psycopg

from .cluster import Cluster
from .mysql import Mysql
from .postgres import Postgres
from .sdks import BUILT
from .waiting import until

ACCOUNTS = 8
_TABLES = f"""
    CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL DEFAULT 0);
    INSERT INTO accounts SELECT generate_series(0, {ACCOUNTS - 1});
    CREATE TABLE ledger (id serial PRIMARY KEY, key text NOT NULL, attempt text NOT NULL DEFAULT '')"""


class Books:
    """One database, and the shard of the same name."""

    markers, horizons = "gavel.branches", "gavel.branch_horizons"
    _tables = _TABLES

    def __init__(self, cluster: Cluster, server: Any, shard: str) -> None:
        self._cluster = cluster
        self.server = server
        self.shard = shard
        self.url: str = server.url(shard)
        self.adapter: subprocess.Popen[bytes] | None = None
        server.sql(f"CREATE DATABASE {shard}")
        self.sql(self._tables)

    def sql(self, text: str) -> list[Any]:
        rows: list[Any] = self.server.sql(text, self.shard)
        return rows

    def adapter_argv(self, *flags: str, user: str = "") -> list[str]:
        place = ["--name", self.shard, "--url", self.server.url(self.shard, user) if user else self.url]
        endpoints = ["--endpoints", ",".join(self._cluster.endpoints)]
        return [str(BUILT / "gavel"), "shard", self.url.partition(":")[0], *place, *endpoints, *flags]

    def connect(self) -> Any:
        return psycopg.connect(self.url)

    def start_adapter(self, *flags: str, user: str = "") -> None:
        self.adapter = self._cluster.start(self.adapter_argv(*flags, user=user))

    def kill_adapter(self) -> None:
        if self.adapter:
            self.adapter.kill()
            self.adapter.wait()

    def until_open(self) -> None:
        def is_open() -> bool:
            try:
                return self.sql("SELECT is_open FROM gavel.branch_settings") == [(True,)]
            except psycopg.errors.UndefinedTable:
                return False

        until(f"{self.shard} takes branches", is_open)

    def prepared(self) -> list[str]:
        return [gid for (gid,) in self.sql("SELECT gid FROM pg_prepared_xacts WHERE database = current_database()")]

    def end_by_hand(self, verb: str) -> str:
        """Ends the one branch that is prepared, and returns its name."""
        (gid,) = self.prepared()
        self.sql(f"{verb} PREPARED '{gid}'")
        return gid.split(":", 2)[2]

    def repair(self, name: str) -> str:
        return f"SELECT gavel.mark_branch_repaired('{name}')"

    def marked(self) -> list[str]:
        return [name for (name,) in self.sql(f"SELECT name FROM {self.markers}")]

    def prune_by_hand(self) -> None:
        self.sql("""
            WITH pruned AS (DELETE FROM gavel.branches WHERE committed RETURNING name)
            INSERT INTO gavel.branch_horizons SELECT split_part(name, '.', 2), max(name) FROM pruned GROUP BY 1""")

    def name_from(self, seconds_ago: float, lineage: str) -> str:
        time_in_hex = f"{int((time.time() - seconds_ago) * 1000):012x}"
        return f"{time_in_hex[:8]}-{time_in_hex[8:]}-7000-8000-000000000000.{lineage}.{self.shard}"

    def ledger(self) -> list[str]:
        return [key for (key,) in self.sql("SELECT ledger.key FROM ledger ORDER BY id")]


class MysqlBooks(Books):
    markers, horizons = "gavel_branches", "gavel_branch_horizons"
    _tables = f"""
        CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL DEFAULT 0);
        INSERT INTO accounts (id) VALUES {", ".join(f"({account})" for account in range(ACCOUNTS))};
        CREATE TABLE ledger (id serial PRIMARY KEY, `key` varchar(99) NOT NULL, attempt varchar(99) DEFAULT '')"""

    def adapter_argv(self, *flags: str, user: str = "") -> list[str]:
        return super().adapter_argv(*(flag for flag in flags if flag != "--branches"), user=user)

    def connect(self) -> Any:
        return self.server.connect(self.shard)

    def until_open(self) -> None:
        query = "SHOW PROCEDURE STATUS WHERE db = DATABASE() AND name = 'gavel_begin_branch'"
        until(f"{self.shard} takes branches", lambda: self.sql(query))

    def prepared(self) -> list[str]:
        """With those of the server's other databases."""
        return [halves.decode() if isinstance(halves, bytes) else halves for *_, halves in self.sql("XA RECOVER")]

    def end_by_hand(self, verb: str) -> str:
        (halves,) = self.prepared()
        self.sql(f"XA {verb} '{halves[:64]}', '{halves[64:]}', 1734440549")
        return halves[:54] + halves[64:]

    def repair(self, name: str) -> str:
        return f"REPLACE INTO gavel_branches (name) VALUES (X'{name.encode().hex()}')"

    def marked(self) -> list[str]:
        return [name.decode() for (name,) in self.sql(f"SELECT name FROM {self.markers}")]

    def prune_by_hand(self) -> None:
        names = [name.decode() for (name,) in self.sql("SELECT name FROM gavel_branches WHERE committed")]
        self.sql("; ".join(f"DELETE FROM gavel_branches WHERE name = '{name}'" for name in names))
        self.sql(f"INSERT INTO gavel_branch_horizons VALUES ({int(names[0].split('.')[1], 16)}, '{max(names)}')")


Server = Postgres | Mysql


class Bank:
    """Each transfer moves 1 from `a` to `b`, and writes its key and a word for its attempt in both ledgers."""

    def __init__(self, cluster: Cluster, servers: tuple[Server, Server], name: str) -> None:
        self.cluster = cluster
        kinds = [MysqlBooks if isinstance(server, Mysql) else Books for server in servers]
        self.a = kinds[0](cluster, servers[0], f"{name}_a")
        self.b = kinds[1](cluster, servers[1], f"{name}_b")
        self.both = (self.a, self.b)

    def open(self, *flags: str) -> None:
        for books in self.both:
            books.start_adapter("--branches", *flags)
        for books in self.both:
            books.until_open()

    def close(self) -> None:
        for books in self.both:
            books.kill_adapter()

    def until_nothing_is_prepared(self) -> None:
        until("every branch has ended", lambda: not self.a.prepared() and not self.b.prepared())

    def violations(self) -> list[str]:
        found = [f"left prepared: {gid}" for books in self.both for gid in books.prepared()]
        in_a, in_b = (set(books.sql("SELECT ledger.key, attempt FROM ledger")) for books in self.both)
        found += [f"torn: {key}" for key, _ in sorted(in_a ^ in_b)]
        for books, sign in ((self.a, -1), (self.b, 1)):
            keys = books.ledger()
            found += [f"doubled: {key}" for key, count in Counter(keys).items() if count > 1]
            if books.sql("SELECT sum(balance) FROM accounts") != [(sign * len(keys),)]:
                found.append(f"the balances of {books.shard} do not match its ledger")
        return found
