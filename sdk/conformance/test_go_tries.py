"""As test_python_tries.py, through Go's teller."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

import gavel
from rig import BUILT, PATIENCE, ROOT, STEADY, Cluster
from rig.bank import Bank
from rig.postgres import Postgres


def test_a_try_commits_only_what_its_function_did(name: str, tmp_path: Path) -> None:
    with (
        contextlib.closing(Cluster(BUILT / "gavel", tmp_path, server_flags=STEADY)) as cluster,
        contextlib.closing(Postgres("fsync = off")) as server,
        contextlib.closing(Bank(cluster, (server, server), name)) as bank,
        gavel.Client(cluster.endpoints) as client,
    ):
        bank.open()
        argv = [str(ROOT / "target/sdk-tools/go-teller"), bank.a.shard, bank.a.url, bank.b.shard, bank.b.url, "tries"]
        env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints)}
        errors = json.loads(subprocess.check_output(argv, env=env, timeout=PATIENCE))
        expected = {
            "parcels": "<nil>",
            "a payload with no contents": "would be written as {}",
            "two completions": "only one job",
            "a lock at Read Committed": "<nil>",
            "pgx's lock at Read Committed": "<nil>",
            "a lock at Repeatable Read": "lock tables at READ COMMITTED",
            "pgx's lock at Repeatable Read": "lock tables at READ COMMITTED",
            "late writes": "<nil>",
            "exec": "function has returned",
            "row": "function has returned",
            "statement": "statement is closed",
        }
        assert all(expected[case] in errors[case] for case in expected), errors
        assert bank.a.ledger() == []
        assert sorted(json.loads(job.payload)["number"] for job in client.iter_jobs("waiting")) == [0, 1, 2]
