"""An adapter and a relay are given a server beyond loopback, and no `sslmode`. Neither may connect to it.

The control's URL says that nothing is to be checked.
"""

import re
from pathlib import Path

from ..rig import Cluster, expect, need, shell, spawn, until
from ..rig.databases import sql, start_postgres

CORES, SECONDS = 1, 4
# This address exists only in the case's own network namespace.
REMOTE = "192.0.2.7"


def outcome(cluster: Cluster, name: str, command: list[str], url: str) -> str:
    process, log = spawn(name, *command, "--url", url, *cluster.reach()), Path(f"{name}.log")
    until("it to work or stop", lambda: re.search("(serving|relaying) from|stopped", log.read_text()))
    process.kill()
    return log.read_text()


def test() -> None:
    shell(f"ip address add {REMOTE}/32 dev lo")
    start_postgres(REMOTE)
    sql("CREATE SCHEMA api; ALTER SYSTEM SET log_connections = on; SELECT pg_reload_conf()")
    cluster = Cluster(1)
    commands = [["shard", "postgres", "--name", "shop", "--schema", "api"], ["outbox", "relay"]]
    for command in commands:
        for nth, hosts in enumerate([REMOTE, f"127.0.0.1,{REMOTE}", f"localhost?hostaddr={REMOTE}"]):
            said = outcome(cluster, f"{command[0]}-{nth}", command, f"postgres://postgres@{hosts}")
            expect("stopped" in said and "sslmode=verify-full" in said, f"{hosts} was not refused: {said}")
    expect(REMOTE not in Path("pg/log").read_text().split("ready to accept")[1], "the server was contacted")
    for command in commands:
        said = outcome(cluster, f"{command[0]}-control", command, f"postgres://postgres@{REMOTE}?sslmode=prefer")
        need("stopped" not in said, f"the control was refused: {said}")
