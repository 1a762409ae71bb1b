"""An adapter starts while `psql` is loading a dump of its database. The load must succeed.

The control's load has no adapter beside it.
"""

import re
import subprocess
from pathlib import Path

from ..rig import Cluster, expect, need, shell, spawn, until
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 1, 4


def run_adapter(cluster, database):
    flags = ["--name", "shop", "--url", url(database), "--schema", "api", *cluster.reach()]
    adapter, log = spawn(database, "shard", "postgres", *flags), Path(f"{database}.log")
    until("the adapter to serve, wait or stop", lambda: re.search("serving from|is loading|stopped", log.read_text()))
    adapter.kill()


def errors_of_load(dump, database, meanwhile):
    sql(f"CREATE DATABASE {database}")
    command = ["psql", "-Xq", "-v", "ON_ERROR_STOP=1", url(database)]
    load = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    middle = dump.index("CREATE SCHEMA gavel;")
    print(dump[:middle], file=load.stdin, flush=True)
    until("the load to begin", lambda: sql("SELECT to_regnamespace('api')", database))
    meanwhile()
    return load.communicate(dump[middle:])[1]


def test():
    start_postgres()
    sql("CREATE SCHEMA api")
    cluster = Cluster(1)
    run_adapter(cluster, "postgres")
    dump = shell(f"pg_dump {url()}")
    need(not errors_of_load(dump, "control", lambda: None), "the control's load failed")
    errors = errors_of_load(dump, "copy", lambda: run_adapter(cluster, "copy"))
    expect(not errors, f"the load failed beside an adapter: {errors}")
