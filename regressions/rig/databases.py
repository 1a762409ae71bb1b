"""A PostgreSQL server on the sandbox's loopback network."""

from pathlib import Path

from .checks import until
from .cluster import Cluster
from .processes import shell, spawn

BIN, AS_POSTGRES = "/usr/lib/postgresql/15/bin", "setpriv --reuid postgres --regid postgres --clear-groups"


def start_postgres(*more_addresses: str) -> None:
    Path().chmod(0o777)
    shell(f"{AS_POSTGRES} {BIN}/initdb -A trust -N pg")
    with Path("pg/pg_hba.conf").open("a") as rules:
        rules.writelines(f"host all all {address}/32 trust\n" for address in more_addresses)
    addresses = ",".join(["127.0.0.1", "127.0.0.2", *more_addresses])
    options = f'-k "" -h {addresses} -c max_prepared_transactions=100'
    shell(f"{AS_POSTGRES} {BIN}/pg_ctl -D pg -l pg/log -o '{options}' -w start")


def url(database: str = "postgres") -> str:
    return f"postgres://postgres@127.0.0.1/{database}"


def sql(text: str, database: str = "postgres") -> str:
    return shell(f"psql -XqAt -v ON_ERROR_STOP=1 {url(database)}", text).strip()


def open_for_branches(cluster: Cluster, shard: str, *flags: str) -> None:
    """Makes a database of that name, and starts its adapter, which logs to SHARD.log."""
    sql(f"CREATE DATABASE {shard}")
    spawn(shard, "shard", "postgres", "--name", shard, "--url", url(shard), "--branches", *flags, *cluster.reach())
    until("its tables", lambda: sql("SELECT to_regclass('gavel.branch_settings')", shard))
    until("it to take branches", lambda: sql("SELECT shard FROM gavel.branch_settings WHERE is_open", shard))
