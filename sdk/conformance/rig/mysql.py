"""A throwaway MySQL server."""

import functools
import getpass
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import pymysql

from .cluster import claim_ports
from .sdks import ROOT
from .waiting import until

_SETTINGS = [
    *("--bind-address=127.0.0.1", "--mysqlx=0", "--socket=socket", "--performance-schema=off"),
    *("--innodb-redo-log-capacity=8M", "--innodb-use-native-aio=off"),
    "--innodb-doublewrite=on",  # Even a kill can tear a page, and the server then never starts.
    *("--gtid-mode=off", "--enforce-gtid-consistency=off"),  # With them, the server itself refuses MyISAM.
]
SEMISYNC = "--plugin-load=semisync_source.so;semisync_replica.so"


@functools.cache
def installation(version: str = "") -> Path:
    return Path(subprocess.check_output([ROOT / "sdk/install-mysql", version], text=True).strip())


class Mysql:
    def __init__(self, *settings: str, version: str = "") -> None:
        self._installation = installation(version)
        self._claim, self.port = claim_ports()
        self._settings = settings
        self._home = Path(tempfile.mkdtemp(prefix="gavel-mysql-"))
        self._log = (self._home / "log").open("w")
        self._data = "data"
        self._replica: subprocess.Popen[bytes] | None = None
        shutil.copytree(self._installation / "empty", self._home / "data")
        self.start()

    def url(self, database: str = "mysql", user: str = "root") -> str:
        return f"mysql://{user}@127.0.0.1:{self.port}/{database}"

    def connect(self, database: str = "mysql", **options: Any) -> Any:
        place: Any = {"host": "127.0.0.1", "port": self.port, "user": "root", "ssl_disabled": True}
        return pymysql.connect(database=database, **place | options)

    def sql(self, text: str, database: str = "mysql", port: int = 0) -> list[Any]:
        """Gives the rows of the first statement."""
        flag = pymysql.constants.CLIENT.MULTI_STATEMENTS
        connection = self.connect(database, port=port or self.port, autocommit=True, client_flag=flag)
        with connection, connection.cursor() as cursor:
            cursor.execute(text)
            return list(cursor.fetchall())

    def start(self, *settings: str) -> None:
        self._server = self._spawn(self._data, self.port, *settings)

    def crash(self) -> None:
        self._server.kill()
        self._server.wait()

    def start_standby(self, *settings: str, is_synchronous: bool) -> None:
        """One that is not synchronous stays as far behind as it can: it never follows."""
        self.crash()
        shutil.copytree(self._home / "data", self._home / "standby", ignore=shutil.ignore_patterns("auto.cnf", "sock*"))
        self._settings += (SEMISYNC,)
        self.start()
        if is_synchronous:
            settings += ("--server-id=2", "--rpl-semi-sync-replica-enabled")
            self._replica = self._spawn("standby", self.port + 10, *settings)
            since_restart = self.sql("SHOW BINARY LOGS")[-1][0]
            source = f"SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {self.port}, SOURCE_LOG_FILE = '{since_restart}'"
            self.sql("SET GLOBAL rpl_semi_sync_source_enabled = ON, GLOBAL rpl_semi_sync_source_timeout = 1000000000")
            self.sql(f"CHANGE REPLICATION SOURCE TO {source}; START REPLICA USER = 'root'", port=self.port + 10)
            until("it follows", lambda: self.sql("SHOW STATUS LIKE 'Rpl_semi_sync_source_clients'")[0][1] == "1")

    def fail_over(self) -> None:
        """The standby applies what it has received, and takes the place of the primary, at its address."""
        file, position, *_ = self.sql("SHOW BINARY LOGS")[-1]
        self.crash()
        if self._replica:
            finish = f"DO SOURCE_POS_WAIT('{file}', {position}); STOP REPLICA; RESET REPLICA ALL"
            self.sql(finish, port=self.port + 10)
        self._stop_replica()
        self._data = "standby"
        self.start()

    def _stop_replica(self) -> None:
        if self._replica:
            self._replica.kill()
            self._replica.wait()

    def close(self) -> None:
        self._stop_replica()
        self.crash()
        self._log.close()
        self._claim.close()
        shutil.rmtree(self._home)

    def _spawn(self, data: str, port: int, *settings: str) -> subprocess.Popen[bytes]:
        place = [f"--datadir={self._home / data}", f"--tmpdir={self._home}", f"--port={port}"]
        argv = ["setpriv", "--pdeathsig=KILL", str(self._installation / "bin/mysqld"), "--no-defaults"]
        argv += [f"--user={getpass.getuser()}", *place, *_SETTINGS, *self._settings, *settings]
        (self._home / data / "socket.lock").unlink(missing_ok=True)
        server = subprocess.Popen(argv, stdout=self._log, stderr=self._log)

        refusal = None

        def answers() -> bool:
            nonlocal refusal
            assert server.poll() is None, (self._home / "log").read_text()
            try:
                return bool(self.sql("SELECT 1", port=port))
            except pymysql.OperationalError as error:
                refusal = error
                return False

        try:
            until("MySQL takes connections", answers)
        except AssertionError as error:
            raise AssertionError(f"{error}: {refusal}\n{(self._home / 'log').read_text()[-4000:]}") from None
        return server
