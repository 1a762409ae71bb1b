"""Times transfers over two PostgreSQL servers under Gavel and under two XA managers, in turn, with every sync on.

bare is PREPARE TRANSACTION with no log. branches has the SDK make each key, since an XA manager has none, and
keyed_branches gives one, which costs a read. functions are parts that the adapters run. Every trial's sums are checked.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from rig import ROOT, Cluster, until
from rig.postgres import Postgres

MANAGERS = ["narayana", "atomikos"]
SYSTEMS = ["bare", *MANAGERS, "branches", "keyed_branches", "functions"]
BUILT = ROOT / "target/versus-xa"
WARM_S = 1
TABLES = """
    CREATE SCHEMA api;
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL DEFAULT 0) WITH (fillfactor = 70);
    CREATE FUNCTION api.add(account int, amount int) RETURNS void LANGUAGE plpgsql AS
        'BEGIN UPDATE accounts SET balance = balance + amount WHERE id = account; END'"""
REFILL = ["TRUNCATE accounts", "INSERT INTO accounts SELECT generate_series(0, 99999)", "VACUUM ANALYZE", "CHECKPOINT"]


class Bench:
    def __init__(self, stack: contextlib.ExitStack, gavel: Path) -> None:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="gavel-versus-xa-")))
        settings = "max_connections = 400", "max_prepared_transactions = 1024", "shared_buffers = 256MB"
        self._servers = {shard: stack.enter_context(contextlib.closing(Postgres(*settings))) for shard in "ab"}
        cluster = stack.enter_context(contextlib.closing(Cluster(gavel, folder)))
        self._endpoints = ",".join(cluster.endpoints)
        for shard, server in self._servers.items():
            server.sql(TABLES)
            flags = ["--name", shard, "--url", server.url(), "--endpoints", self._endpoints, "--schema", "api"]
            cluster.start([str(gavel), "shard", "postgres", *flags, "--branches"])
        until("both adapters serve", lambda: (folder / "dev.log").read_text().count("serving from position") >= 2)

        urls = [f"jdbc:postgresql://127.0.0.1:{it.port}/postgres?user=postgres" for it in self._servers.values()]
        java = ["java", "-Xmx2g", "-XX:+UseParallelGC", "-cp", f"{BUILT}:{BUILT}/jars/*", "XaTransfers"]
        self._managers = {}
        for manager in MANAGERS:
            argv = [*java, manager, str(folder / manager), *urls]
            self._managers[manager] = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            stack.callback(self._managers[manager].communicate)

    def trial(self, system: str, callers: int, seconds: float) -> float:
        for server in self._servers.values():
            for statement in REFILL:
                server.sql(statement)
        result = json.loads(self._load(system, [str(callers), str(WARM_S), str(seconds)]))
        query = "SELECT sum(balance), (SELECT count(*) FROM pg_prepared_xacts) FROM accounts"
        found = [server.sql(query) for server in self._servers.values()]
        assert found == [[(-result["total"], 0)], [(result["total"], 0)]], f"{system} made {result}, and left {found}"
        return float(result["per_s"])

    def _load(self, system: str, size: list[str]) -> str:
        if manager := self._managers.get(system):
            assert manager.stdin and manager.stdout
            print(*size, file=manager.stdin, flush=True)
            return str(manager.stdout.readline())
        places = [word for shard, server in self._servers.items() for word in (shard, server.url())]
        env = os.environ | {"GAVEL_ENDPOINTS": self._endpoints}
        return subprocess.check_output([BUILT / "transfers", system, *size, *places], env=env, text=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/versus-xa", description=__doc__)
    parser.add_argument("--callers", type=int, nargs="+", default=[1, 16, 128])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=3, help="how long each trial is measured for")
    parser.add_argument("--json", action="store_true", help="end with a line of the median ratios to Narayana's rate")
    options = parser.parse_args()
    if options.rounds < 1 or options.seconds <= 0 or not all(1 <= callers <= 256 for callers in options.callers):
        parser.error("--rounds and --seconds must be positive, and --callers from 1 to 256")

    ratios: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    with contextlib.ExitStack() as stack:
        bench = Bench(stack, Path(os.environ["GAVEL"]))
        for manager in MANAGERS:
            bench.trial(manager, 32, 4)  # Its compiler needs that long.
        for turn in range(options.rounds):
            order = SYSTEMS[turn % len(SYSTEMS) :] + SYSTEMS[: turn % len(SYSTEMS)]
            for callers in options.callers:
                rates = {system: bench.trial(system, callers, options.seconds) for system in order}
                print(f"{callers} callers, a second:", *(f"{it} {rates[it]:.0f}" for it in SYSTEMS), flush=True)
                for system in SYSTEMS:
                    ratios[system][callers].append(rates[system] / rates["narayana"])

    del ratios["narayana"]
    for system, by_callers in ratios.items():
        shares = (f"{statistics.median(found):.2f} (worst {min(found):.2f})" for found in by_callers.values())
        print(f"{system} over narayana:", ", ".join(shares))
    if options.json:
        medians = {
            f"{system}_over_narayana": {size: round(statistics.median(found), 2) for size, found in by_callers.items()}
            for system, by_callers in ratios.items()
        }
        print(json.dumps(medians))


if __name__ == "__main__":
    main()
