"""A PostgreSQL server on the sandbox's loopback network."""

from pathlib import Path

from .processes import shell

BIN, AS_POSTGRES = "/usr/lib/postgresql/15/bin", "setpriv --reuid postgres --regid postgres --clear-groups"


def start_postgres() -> None:
    Path().chmod(0o777)
    shell(f"{AS_POSTGRES} {BIN}/initdb -A trust -N pg")
    options = '-k "" -h 127.0.0.1,127.0.0.2 -c max_prepared_transactions=100'
    shell(f"{AS_POSTGRES} {BIN}/pg_ctl -D pg -l pg/log -o '{options}' -w start")


def url(database: str = "postgres") -> str:
    return f"postgres://postgres@127.0.0.1/{database}"


def sql(text: str, database: str = "postgres") -> str:
    return shell(f"psql -XqAt -v ON_ERROR_STOP=1 {url(database)}", text).strip()
