"""In Java, a try owns what it uses, and anything else is refused aloud."""

import contextlib
import json
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from gavel.v1 import exchange_pb2 as pb
from rig import BUILT, JAVA, PATIENCE, STEADY, Cluster, Proxy, Stream
from rig.bank import Bank
from test_java import bank  # noqa: F401


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """The test's own, since the programs choose their keys and queues."""
    with contextlib.closing(Cluster(BUILT / "gavel", tmp_path, server_flags=STEADY)) as cluster:
        yield cluster


def outcomes_of(program: str, bank: Bank, proxy: Proxy) -> dict[str, str]:  # noqa: F811
    """What has the job "unanswered" gets no answer, and pauses the first adapter until the job "resume"."""
    unanswered: set[int] = set()

    def watch(stream: Stream, request: pb.Request) -> bool:
        keys = [request.submit_job.job.key, *(job.key for job in request.submit_transaction.transaction.jobs)]
        assert bank.a.adapter
        if "unanswered" in keys:
            unanswered.add(request.id)
            bank.a.adapter.send_signal(signal.SIGSTOP)
        elif "resume" in keys:
            bank.a.adapter.send_signal(signal.SIGCONT)
        return True

    proxy.on_request = watch
    proxy.on_reply = lambda stream, reply: [] if reply.id in unanswered else [reply]
    argv = [*JAVA, f"example.gavel.conformance.{program}", bank.a.shard, bank.a.url, bank.b.shard, bank.b.url]
    env = os.environ | {"GAVEL_ENDPOINTS": ",".join(proxy.endpoints), "GAVEL_FIXED_ENDPOINTS": "true"}
    done = subprocess.run(argv, env=env, stdout=subprocess.PIPE, text=True, timeout=6 * PATIENCE, check=False)
    print(done.stdout)
    (outcomes,) = (json.loads(line) for line in done.stdout.splitlines() if line.startswith("{"))
    return dict(outcomes)


def check(outcomes: dict[str, str], answers: dict[str, str], errors: dict[str, str]) -> None:
    assert outcomes.keys() == answers.keys() | errors.keys()
    assert {case: outcomes[case] for case in answers} == answers
    assert {case: outcomes[case] for case, words in errors.items() if words not in outcomes[case]} == {}


def test_with_jdbc(bank: Bank, proxy: Proxy) -> None:  # noqa: F811
    written = ["a repeat", "the level that it has"]
    others = ["joins made together", "a lock first", "a lock, after a change", "a lock alone"]
    answers = dict.fromkeys([*written, *others], "COMMITTED") | {
        "connections of those joins": "2",
        "autocommit in MySQL's driver": "false",
        "seen under that lock": "7, repeatable read, 5MB, in try 2",
        "seen after that change": "8",
        "whether that one is closed": "true",
        "the key to try again with": "outer",
    }
    errors = {
        "a thread that still writes": "another thread still runs SQL",
        "a statement of an earlier try": "its transaction is over",
        "a second join at another level": "a weaker isolation level",
        "a level set after the join": "a weaker isolation level",
        "a lock with more": "send it first, by itself",
        "a lock after a savepoint": "send it first, by itself",
        "a lock, and a commit": "ended early",
        "a connection that its pool takes back": "has been given back",
        "a second completion": "call complete only once",
    }
    check(outcomes_of("Tries", bank, proxy), answers, errors)
    assert bank.a.ledger() == bank.b.ledger() == written
    assert bank.a.prepared() == bank.b.prepared() == []


def test_with_spring(bank: Bank, proxy: Proxy) -> None:  # noqa: F811
    written = ["an inner transaction", "a read of another unit", "a repeat with none"]
    answers = dict.fromkeys(written, "COMMITTED") | {
        "rows that the outer session sees in it": "1",
        "a manual flush mode": "1",
        "connections of a view that begins with JDBC": "1",
        "a view that moves to another thread": "1",
        "a keyed method's level": "serializable",
        "a lock through Hibernate": "0",
        "the level under a helper that asks for less": "serializable",
        "the cached balance meanwhile": "0",
    }
    errors = {
        "a try that lends its connection": "out of stock",
        "another thread": "belongs to another thread's transaction",
        "a thread that a failed try has left": "belongs to another thread's transaction",
        "an entity manager that joins": "use the shared one",
        "a listener's change to another unit": "is not on a GavelDataSource",
        "a repeat with an entity from before": "serialization_failure",
        "a repeat with a reference from before": "serialization_failure",
        "a level after the join": "a weaker isolation level",
        "a write where read-only is a hint": "read-only transaction",
        "a checked exception": "FAILED: java.io.IOException",
        "an exception that is allowed": "FAILED: java.io.IOException",
        "a failed future": "FAILED: java.io.IOException",
        "an undone completion": "FAILED: the handler returned, but",
        "a stop": "FAILED",
        "a lost answer": "may yet commit",
    }
    check(outcomes_of("SpringTries", bank, proxy), answers, errors)
    assert bank.a.ledger() == bank.b.ledger() == [*written, "an exception that is allowed"]
    assert bank.a.sql("SELECT id FROM accounts WHERE balance = 1 ORDER BY id") == [(1,), (3,), (4,)]
    assert bank.a.prepared() == bank.b.prepared() == []
