"""A throwaway PostgreSQL server."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import psycopg

from .cluster import claim_ports
from .waiting import until

_NOBODY = 65_534
"""PostgreSQL refuses to run as root."""


def _program(name: str) -> str:
    debians = sorted(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))
    found = str(debians[-1]) if debians else shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    assert found, f"there is no {name}; run `apt install postgresql pgbouncer`"
    return found


class Postgres:
    def __init__(self, *settings: str) -> None:
        self._claim, self.port = claim_ports()
        self._home = Path(tempfile.mkdtemp(prefix="gavel-postgres-"))
        self._log = (self._home / "log").open("w")
        self._data = "data"
        self._helpers: list[subprocess.Popen[bytes]] = []
        if os.geteuid() == 0:
            os.chown(self._home, _NOBODY, _NOBODY)
        assert self._spawn("initdb", "-D", "data", "-U", "postgres", "-A", "trust", "-E", "UTF8", "-N").wait() == 0
        place = [f"port = {self.port}", "listen_addresses = '127.0.0.1'", "unix_socket_directories = ''"]
        lines = [*place, "max_prepared_transactions = 200", *settings, ""]
        (self._home / "data/postgresql.conf").write_text("\n".join(lines))
        self.start()

    def url(self, database: str = "postgres", user: str = "postgres", port: int = 0) -> str:
        return f"postgres://{user}@127.0.0.1:{port or self.port}/{database}"

    def sql(self, text: str, database: str = "postgres") -> list[Any]:
        with psycopg.connect(self.url(database), autocommit=True) as connection:
            cursor = connection.execute(text.encode())
            return cursor.fetchall() if cursor.description else []

    def start(self) -> None:
        self._server = self._spawn("postgres", "-D", self._data)
        self._until_it_answers(self.port)

    def crash(self) -> None:
        self._server.send_signal(signal.SIGQUIT)
        self._server.wait()

    def start_pooler(self) -> int:
        """Starts a PgBouncer that lends a server connection for each transaction, and returns its port."""
        port = self.port + 1 + len(self._helpers)
        lines = ["[databases]", f"* = host=127.0.0.1 port={self.port} user=postgres", "[pgbouncer]"]
        lines += ["listen_addr = 127.0.0.1", f"listen_port = {port}", "unix_socket_dir =", "auth_type = any"]
        lines += ["pool_mode = transaction", "server_round_robin = 1", ""]
        (self._home / "pooler.ini").write_text("\n".join(lines))
        self._helpers.append(self._spawn("pgbouncer", "pooler.ini"))
        self._until_it_answers(port)
        return port

    def start_standby(self, *, is_synchronous: bool) -> None:
        """One that is not synchronous stays as far behind as it can: it never follows."""
        assert self._spawn("pg_basebackup", "-D", "standby", "-R", "-c", "fast", "-N", "-d", self.url()).wait() == 0
        if is_synchronous:
            self._helpers.append(self._spawn("postgres", "-D", "standby", "-p", str(self.port + 10)))
            self.sql("ALTER SYSTEM SET synchronous_standby_names = '*'")
            self.sql("SELECT pg_reload_conf()")
            until("it follows", lambda: self.sql("SELECT sync_state FROM pg_stat_replication") == [("sync",)])

    def start_standby_beside(self) -> None:
        """Starts one that follows, and is not synchronous."""
        self.start_standby(is_synchronous=False)
        self._helpers.append(self._spawn("postgres", "-D", "standby", "-p", str(self.port + 10)))
        self._until_it_answers(self.port + 10)

    def lose_standby(self) -> None:
        self._stop_helpers()
        until("it is missed", lambda: not self.sql("TABLE pg_stat_replication"))

    def fail_over(self) -> None:
        """The standby takes the place of the primary, at its address."""
        self.crash()
        self._stop_helpers()
        self._data = "standby"
        self.start()
        assert self.sql("SELECT pg_promote()") == [(True,)]

    def _stop_helpers(self) -> None:
        while self._helpers:
            helper = self._helpers.pop()
            helper.send_signal(signal.SIGQUIT)
            helper.wait()

    def close(self) -> None:
        self._stop_helpers()
        self.crash()
        self._log.close()
        self._claim.close()
        shutil.rmtree(self._home)

    def _spawn(self, program: str, *arguments: str) -> subprocess.Popen[bytes]:
        user = [f"--reuid={_NOBODY}", f"--regid={_NOBODY}", "--clear-groups"] if os.geteuid() == 0 else []
        # A shell's background job ignores SIGQUIT, and so would PgBouncer, for ever.
        argv = ["env", "--default-signal=QUIT", "setpriv", *user, "--pdeathsig=QUIT", _program(program), *arguments]
        return subprocess.Popen(argv, cwd=self._home, stdout=self._log, stderr=self._log)

    def _until_it_answers(self, port: int) -> None:
        def answers() -> bool:
            try:
                psycopg.connect(self.url(port=port)).close()
            except psycopg.OperationalError:
                return False
            return True

        until("PostgreSQL takes connections", answers)
