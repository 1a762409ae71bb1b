"""What only the Java SDK has: a JVM's ways to end, and Spring's transactions."""

import contextlib
import json
import os
import subprocess
from collections.abc import Iterator

import pytest

import gavel
from rig import JAVA, PATIENCE, Cluster, Sdk
from rig.bank import Bank
from rig.mysql import Mysql
from rig.postgres import Postgres


@pytest.mark.parametrize("sdk", ["java"], indirect=True)
def test_a_job_that_calls_exit_ends_its_worker_and_is_charged(sdk: Sdk, control: gavel.Client, name: str) -> None:
    """Its handler never returns, and the JVM waits for the worker's shutdown."""
    worker = sdk.worker()
    job = control.enqueue(name, {"do": "exit"}, max_attempts=1, wait="finished")
    assert (job.state, job.error, worker.exit()) == ("failed", "System.exit was called while it ran", "shutdown")


@pytest.fixture
def bank(cluster: Cluster, name: str) -> Iterator[Bank]:
    with (
        contextlib.closing(Postgres("fsync = off")) as first,
        contextlib.closing(Mysql()) as second,
        contextlib.closing(Bank(cluster, (first, second), name)) as bank,
    ):
        # Whatever the application leaves prepared is still there to be seen.
        bank.open("--orphan-timeout", "1h")
        yield bank


def test_spring_commits_on_both_databases_or_on_neither(bank: Bank, cluster: Cluster, control: gavel.Client) -> None:
    argv = [*JAVA, "example.gavel.conformance.SpringTeller", bank.a.shard, bank.a.url, bank.b.shard, bank.b.url]
    env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints)}
    teller = subprocess.run(argv, env=env, stdout=subprocess.PIPE, text=True, timeout=10 * PATIENCE, check=False)
    print(teller.stdout)
    (outcomes,) = (json.loads(line) for line in teller.stdout.splitlines() if line.startswith("{"))

    written = ["hibernate", "jdbc", "a savepoint", "a callback", "within a callback", "keyed", "apart", "in a view"]
    written += ["a refusal in a callback"]
    expected = dict.fromkeys([*written, "a read in a view"], "committed") | {
        "seen after a commit": "1",
        "connections in a view": "1",
        "runs of the keyed": "2",
        "a job": '"attempt 2"',
        "a throw": "out of stock",
        "a throw in a view": "out of stock",
        "an inner failure": "out of stock",
        "a swallowed failure": "UnexpectedRollbackException",
        "a unit on no shard": "is not on a GavelDataSource",
        "a failed flush": "DataIntegrityViolationException",
        "a failed prepare": "temporary",
        "a swallowed error": "current transaction is aborted",
        "read-only": "read-only",
        "another manager": "declare a GavelTransactionManager",
        "commit()": "UnexpectedRollbackException",
    }
    endings = ["ROLLBACK", "COMMIT", "SELECT 1; ROLLBACK", "SELECT 1; COMMIT", "/**/ ROLLBACK AND CHAIN"]
    expected |= dict.fromkeys([*endings, "the driver's rollback()", "a rollback, and then a conflict"], "ended early")
    assert outcomes.keys() == expected.keys()
    assert {case: told for case, told in outcomes.items() if expected[case] not in told} == {}
    assert {case for case, told in outcomes.items() if told == "committed"} == {*written, "a read in a view"}

    keys = sorted([*written, "a job"])
    assert sorted(bank.a.ledger()) == sorted(bank.b.ledger()) == keys
    assert sorted(json.loads(job.payload) for job in control.iter_jobs("waiting", queue="ship")) == keys
    assert bank.a.prepared() == bank.b.prepared() == []
