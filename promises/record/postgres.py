"""One PostgreSQL server, with a database for each of the adapter's modes. No constraint hides a repeated effect."""

import asyncio
import contextlib
import glob
import os
import shutil
import signal
from pathlib import Path

from .nodes import Node
from .site import command

SCHEMA = """
CREATE TABLE moves (item text, count int, reserved int);
CREATE SCHEMA api;
CREATE FUNCTION move(item text, amount int, count int, reserved int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF amount < 0 THEN RAISE 'there is no %', item; END IF;
    INSERT INTO moves VALUES (item, count, reserved);
END $$;
""" + "".join(
    f"CREATE FUNCTION api.{name}(item text, amount int) RETURNS void LANGUAGE sql AS 'SELECT move(item, amount, {change})';"
    for name, change in {
        "put": "amount, 0",
        "put_try": "0, 1",
        "put_confirm": "amount, -1",
        "put_cancel": "0, -1",
    }.items()
)


def programs():
    """The folder of the server's programs, or None."""
    found = sorted(glob.glob("/usr/lib/postgresql/*/bin/initdb")) or [shutil.which("initdb")]
    return found[-1] and Path(found[-1]).parent


class Server(Node):
    def __init__(self, site, name="postgres-0"):
        argv = [programs() / "postgres", "-D", site.disk / name, "-k", site.disk / name]
        argv += ["-c", "listen_addresses=", "-c", "max_prepared_transactions=1000"]
        super().__init__(site, name, argv, user="postgres", cwd="/")

    async def create(self):
        """Starts the server, and gives its adapters."""
        self.data.mkdir()
        shutil.chown(self.data, "postgres")
        await command(programs() / "initdb", "--no-sync", "-A", "trust", "-D", self.data, **self.options)
        await command("sync", "-f", self.data)
        await self.serve()
        return [await self._adapter(shard) for shard in self.site.postgres_shards]

    async def follow(self, primary):
        """Starts the server as a standby."""
        self.data.mkdir(0o700)
        shutil.chown(self.data, "postgres")
        argv = [programs() / "pg_basebackup", "-D", self.data, "-h", primary.data, "-R", "-c", "fast", "--no-sync"]
        await command(*argv, **self.options)
        # The primary's socket is in its data folder, so its lock was copied too.
        (self.data / ".s.PGSQL.5432.lock").unlink()
        await self.serve()

    async def serve(self):
        await self.start()
        while (await command(programs() / "pg_isready", "-h", self.data, check=False))[0] and self.running:
            await asyncio.sleep(0.2)

    async def configure(self, **settings):
        changes = "".join(f"ALTER SYSTEM SET {name} = '{value}';" for name, value in settings.items())
        await self.sql("postgres", f"{changes} SELECT pg_reload_conf(), pg_sleep(0.2)")

    async def kill(self):
        if self.running:
            self.signal(signal.SIGSTOP)
            pid = self.process.pid
            for child in (await command("pgrep", "-P", pid, check=False))[1].split():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(child), signal.SIGKILL)
            await super().kill()
            await asyncio.sleep(0.5)

    async def sql(self, database, text):
        argv = [programs() / "psql", "-h", self.data, "-U", "postgres", "-qAt", "-v", "ON_ERROR_STOP=1", database]
        return [line.split("|") for line in (await command(*argv, stdin=text))[1].splitlines()]

    async def stock(self, shard):
        rows = await self.sql(shard, "SELECT item, sum(count), sum(reserved) FROM moves GROUP BY item")
        return {item: (int(count), int(reserved)) for item, count, reserved in rows}

    async def _adapter(self, shard):
        await self.sql("postgres", f'CREATE DATABASE "{shard}"')
        await self.sql(shard, SCHEMA)
        mode = shard.split("-")[0]
        argv = [self.site.options.gavel, "shard", "postgres", "--name", shard, "--schema", "api", "--connections", 4]
        argv += [
            "--url",
            f"postgres:///{shard}?user=postgres&host={self.data}",
            *self.site.reach(mode, self.site.endpoints),
        ]
        return Node(self.site, shard, argv + (["--mode", mode] if mode == "reserve" else []))
