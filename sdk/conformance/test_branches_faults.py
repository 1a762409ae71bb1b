"""Applications, adapters, replicas and databases fail around branches. A checker reads the databases afterwards."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import BUILT, JAVA, PATIENCE, ROOT, STEADY, Cluster, Proxy, until
from rig.bank import Bank, Books, Server
from rig.marks import pauses_replicas
from rig.mysql import Mysql
from rig.postgres import Postgres

TELLERS = {
    "python": [sys.executable, str(Path(__file__).parent / "agents/teller.py")],
    "go": [str(ROOT / "target/sdk-tools/go-teller")],
    "java": [*JAVA, "example.gavel.conformance.Teller"],
}
UNSUBMITTED = ["before preparing a", "before preparing b", "before submitting"]
SUBMITTED = ["before committing a", "before committing b"]
ALIKE = ["postgres+postgres", "mysql+mysql"]
QUICK = ("--orphan-timeout", "300ms")
NEVER = ("--orphan-timeout", "1h")

only_python = pytest.mark.parametrize("tellers", ["python"], indirect=True)
"""For what the adapters do alone."""


mixed_too = pytest.mark.parametrize("servers", [*ALIKE, "postgres+mysql", "mysql+postgres"], indirect=True)


@pytest.fixture(params=ALIKE)
def servers(request: pytest.FixtureRequest) -> Iterator[tuple[Server, Server]]:
    kinds: dict[str, type[Server]] = {"postgres": Postgres, "mysql": Mysql}
    with contextlib.ExitStack() as stack:
        a, b = (stack.enter_context(contextlib.closing(kinds[kind]())) for kind in request.param.split("+"))
        yield a, b


@pytest.fixture
def cluster(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Cluster]:
    """The test's own, since it may be lost."""
    cluster = Cluster(BUILT / "gavel", tmp_path, server_flags=getattr(request, "param", STEADY))
    yield cluster
    cluster.close()


@pytest.fixture
def bank(cluster: Cluster, servers: tuple[Server, Server], name: str) -> Iterator[Bank]:
    bank = Bank(cluster, servers, name)
    yield bank
    bank.close()


class Tellers:
    def __init__(self, cluster: Cluster, bank: Bank, language: str, output: Path) -> None:
        self.env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints)}
        self._argv = [*TELLERS[language], bank.a.shard, bank.a.url, bank.b.shard, bank.b.url]
        self._bank, self._output = bank, output
        self.started: list[subprocess.Popen[bytes]] = []

    def start(self, *arguments: str) -> subprocess.Popen[bytes]:
        with self._output.open("a") as output:
            argv = [*self._argv, *arguments]
            self.started.append(subprocess.Popen(argv, env=self.env, stdin=subprocess.PIPE, stdout=output))
        return self.started[-1]

    def killed_at(self, step: str, key: str) -> None:
        with self._adapters_held():
            assert self.start("once", key, step, "SIGKILL").wait(PATIENCE) == -signal.SIGKILL

    def paused_at(self, step: str, key: str) -> subprocess.Popen[bytes]:
        with self._adapters_held():
            teller = self.start("once", key, step, "SIGSTOP")
            assert os.WIFSTOPPED(os.waitpid(teller.pid, os.WUNTRACED)[1])
        return teller

    @contextlib.contextmanager
    def _adapters_held(self) -> Iterator[None]:
        """Or they would end the branches of a teller that is 200 ms late, and it would never reach its step."""
        adapters = [books.adapter for books in self._bank.both if books.adapter]
        for adapter in adapters:
            adapter.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for adapter in adapters:
                adapter.send_signal(signal.SIGCONT)

    def finish(self, teller: subprocess.Popen[bytes]) -> Any:
        teller.send_signal(signal.SIGCONT)
        teller.communicate(timeout=2 * PATIENCE)
        assert teller.returncode == 0
        return self.records()[-1]

    def records(self) -> list[Any]:
        return [json.loads(line) for line in self._output.read_text().split("\n")[:-1]]


@pytest.fixture(params=TELLERS)
def tellers(request: pytest.FixtureRequest, cluster: Cluster, bank: Bank, tmp_path: Path) -> Iterator[Tellers]:
    tellers = Tellers(cluster, bank, request.param, tmp_path / "answers")
    yield tellers
    for teller in tellers.started:
        teller.kill()
        teller.communicate()


def violations(bank: Bank, tellers: Tellers, control: gavel.Client) -> list[str]:
    """Compares the databases with each other, with the answers, and with the jobs."""
    bank.until_nothing_is_prepared()
    found = bank.violations()
    committed = dict(bank.a.sql("SELECT ledger.key, attempt FROM ledger"))
    for record in tellers.records():
        key, answer = record["key"], record["answer"]
        if answer == "committed" and key not in committed:
            found.append(f"answered committed, and lost: {key}")
        if answer not in ("committed", "outcome_unknown", "key_expired") and committed.get(key) in record["attempts"]:
            found.append(f"answered {answer}, and committed: {key}")
    jobs = {job.key.removeprefix("ship-"): json.loads(job.payload) for job in control.iter_jobs("waiting")}
    return found + [f"its job does not match: {key}" for key, _ in sorted(jobs.items() ^ committed.items())]


@mixed_too
def test_an_application_is_killed_at_each_step(bank: Bank, tellers: Tellers, control: gavel.Client) -> None:
    bank.open(*QUICK)
    for step in UNSUBMITTED:
        tellers.killed_at(step, step)
        assert violations(bank, tellers, control) == []
    assert bank.a.ledger() == []

    for step in SUBMITTED:
        tellers.killed_at(step, step)
        assert control.get_transaction(step, wait="applied").applied
    assert bank.b.ledger() == SUBMITTED

    for step in UNSUBMITTED + SUBMITTED:
        retry = tellers.finish(tellers.start("once", step))
        assert (retry["answer"], bool(retry["attempts"])) == ("committed", step in UNSUBMITTED)
    assert violations(bank, tellers, control) == []


@only_python
def test_by_default_a_killed_applications_locks_are_gone_within_12_s(bank: Bank, tellers: Tellers) -> None:
    bank.open()
    tellers.killed_at("before submitting", "key")
    killed_at = time.monotonic()
    assert bank.a.prepared() and bank.b.prepared()
    bank.until_nothing_is_prepared()
    assert time.monotonic() - killed_at < 12


@pytest.mark.parametrize("tellers", ["go"], indirect=True)
def test_a_mistake_in_go_is_named_and_leaves_nothing(bank: Bank, tellers: Tellers) -> None:
    bank.open(*NEVER)
    errors = tellers.finish(tellers.start("mistakes"))
    expected = {
        "commit": "leave the commit to Gavel",
        "rollback": "ended early",
        "a rollback, and then a conflict": "ended early",
        "SQL that only mentions an ending": "it ran",
        "a conflict in a later transaction": "ended early",
        "pgx's Begin, and then a conflict": "ended early",
        "a transaction of its own": "it cannot begin one",
        "open rows": "it returned early",
        "an unread row": "it returned early",
        "the wrong database": "a connection to its own",
        "a lost job": "no longer the current one",
    }
    if isinstance(bank.a.server, Mysql):
        expected = {"commit": "XAER_RMFAIL", "rollback": "XAER_RMFAIL", "MyISAM": "use ENGINE = InnoDB"}
        expected |= {"open rows": "it returned early", "the wrong database": "a connection to its own"}
    assert all(expected[mistake] in errors[mistake] for mistake in expected), errors
    assert bank.a.ledger() == bank.a.prepared() == []


def test_an_application_is_paused_at_each_step(bank: Bank, tellers: Tellers, control: gavel.Client) -> None:
    bank.open(*QUICK)
    for step in UNSUBMITTED[1:] + SUBMITTED:
        teller = tellers.paused_at(step, step)
        bank.until_nothing_is_prepared()
        assert (step in bank.b.ledger()) == (step in SUBMITTED)
        record = tellers.finish(teller)
        assert record["answer"] == "committed"
        assert step in SUBMITTED or len(record["attempts"]) > 1
        assert violations(bank, tellers, control) == []


def test_a_second_attempt_overtakes_a_paused_one(bank: Bank, tellers: Tellers, control: gavel.Client) -> None:
    bank.open(*QUICK)
    first = tellers.paused_at("before submitting", "key")
    second = tellers.finish(tellers.start("once", "key"))
    assert tellers.finish(first)["answer"] == second["answer"] == "committed"
    assert bank.a.sql("SELECT attempt FROM ledger") == [(second["attempts"][-1],)]
    assert violations(bank, tellers, control) == []


@pytest.mark.parametrize("codes", [["KEY_EXPIRED"], ["OUTCOME_UNKNOWN", "FORBIDDEN"]], ids=["expired", "unknown"])
def test_a_branch_in_doubt_is_left_to_the_adapters(
    codes: list[str], bank: Bank, tellers: Tellers, control: gavel.Client, proxy: Proxy
) -> None:
    """The cluster commits it, and the application is told something else."""
    bank.open(*NEVER)
    bank.close()
    untold = codes.copy()

    def hide_the_commit(_stream: object, reply: pb.Reply) -> list[pb.Reply]:
        if not reply.HasField("transaction"):
            return [reply]
        code = untold.pop(0) if len(untold) > 1 else untold[0]
        return [pb.Reply(id=reply.id, problem=types.Problem(code=f"CODE_{code}"))]

    proxy.on_reply = hide_the_commit
    tellers.env |= {"GAVEL_ENDPOINTS": ",".join(proxy.endpoints), "GAVEL_FIXED_ENDPOINTS": "true"}
    assert tellers.finish(tellers.start("once", "key"))["answer"] == codes[0].lower()
    assert bank.a.prepared() and bank.b.prepared()

    bank.open(*NEVER)
    assert (violations(bank, tellers, control), bank.b.ledger()) == ([], ["key"])


@only_python
def test_no_branch_commits_before_the_first(bank: Bank, tellers: Tellers, control: gavel.Client) -> None:
    bank.open(*NEVER)
    bank.a.kill_adapter()
    tellers.killed_at("before committing a", "key")
    until("b has asked a in vain", lambda: f'waits for shard \\"{bank.a.shard}' in stuck_transactions(bank))
    assert bank.b.prepared() and control.get_job("ship-key").waits_for

    bank.a.server.crash()
    bank.a.server.start()
    bank.a.start_adapter("--branches", *NEVER)
    assert control.get_transaction("key", wait="applied").applied
    assert (bank.b.ledger(), violations(bank, tellers, control)) == (["key"], [])


def stuck_transactions(bank: Bank) -> str:
    return json.dumps(bank.cluster.command("list", of="txn"))


@only_python
def test_the_checker_catches_a_branch_that_is_rolled_back_for_its_age(
    bank: Bank, tellers: Tellers, control: gavel.Client
) -> None:
    """The control. The adapter must not take the missing branch for committed either."""
    bank.open(*NEVER)
    bank.b.kill_adapter()
    tellers.killed_at("before committing b", "key")
    repair = bank.b.repair(bank.b.end_by_hand("ROLLBACK"))
    bank.b.start_adapter("--branches", *NEVER)
    assert violations(bank, tellers, control) == ["torn: key"]

    until("the adapter names the cure", lambda: repair in stuck_transactions(bank))
    assert tellers.finish(tellers.start("once", "later"))["answer"] == "committed"
    assert control.get_transaction("later", wait="applied").applied
    assert not control.get_transaction("key").applied

    by_hand = "INSERT INTO ledger VALUES (DEFAULT, 'key', '{}'); UPDATE accounts SET balance = 1 WHERE id = 1"
    ((attempt,),) = bank.a.sql("SELECT attempt FROM ledger WHERE ledger.key = 'key'")
    bank.b.sql(f"{by_hand.format(attempt)}; {repair}")
    assert control.get_transaction("key", wait="applied").applied
    assert violations(bank, tellers, control) == []


@only_python
@pytest.mark.parametrize("is_synchronous", [True, False], ids=["synchronous", "asynchronous"])
def test_a_database_fails_over_with_a_branch_prepared(
    is_synchronous: bool, bank: Bank, tellers: Tellers, control: gavel.Client
) -> None:
    bank.open(*NEVER)
    assert tellers.finish(tellers.start("once", "earlier"))["answer"] == "committed"
    assert control.get_transaction("earlier", wait="applied").applied
    bank.b.kill_adapter()
    bank.b.server.start_standby(is_synchronous=is_synchronous)
    tellers.killed_at("before committing b", "key")
    bank.b.server.fail_over()
    bank.b.start_adapter("--branches", *NEVER)

    if is_synchronous:
        assert control.get_transaction("key", wait="applied").applied
        assert violations(bank, tellers, control) == []
    else:
        until("the adapter reports the loss", lambda: "lacks the branch" in stuck_transactions(bank))
        assert violations(bank, tellers, control) == ["torn: key"]
        assert control.get_job("ship-key").waits_for == (bank.b.shard,)


@only_python
def test_an_accepted_loss_covers_no_later_branch(bank: Bank, tellers: Tellers, control: gavel.Client) -> None:
    bank.open(*NEVER)
    bank.b.kill_adapter()
    bank.b.server.start_standby(is_synchronous=False)
    bank.b.start_adapter("--branches", *NEVER)
    apply_alone(bank.b, control)
    bank.b.kill_adapter()
    tellers.killed_at("before committing b", "lost")
    bank.b.server.fail_over()
    refused = subprocess.run(bank.b.adapter_argv("--branches"), capture_output=True, text=True, timeout=PATIENCE)
    bank.b.start_adapter("--branches", *NEVER, "--accept-data-loss", refused.stderr.split()[-1])
    assert control.get_transaction("lost", wait="applied").applied

    teller = tellers.paused_at("before submitting", "later")
    bank.b.end_by_hand("ROLLBACK")
    teller.send_signal(signal.SIGCONT)
    until("the adapter reports the loss", lambda: "lacks the branch" in stuck_transactions(bank))
    assert control.get_job("ship-later").waits_for[-1] == bank.b.shard


@pytest.mark.parametrize("is_in_backup", [False, True], ids=["lost", "in-the-backup"])
@pytest.mark.parametrize("step", ["before preparing b", "before submitting", *SUBMITTED])
def test_a_restore_tears_nothing(
    step: str, is_in_backup: bool, bank: Bank, tellers: Tellers, cluster: Cluster, tmp_path: Path
) -> None:
    bank.open(*NEVER)
    bank.close()
    if not is_in_backup:
        cluster.command("backup", str(tmp_path / "backup"))
    teller = tellers.paused_at(step, "key")
    if is_in_backup:
        cluster.command("backup", str(tmp_path / "backup"))
    cluster.restore(tmp_path / "backup")
    bank.open(*QUICK)
    bank.until_nothing_is_prepared()
    must_commit = step == "before committing b" or (is_in_backup and step in SUBMITTED)
    assert bank.b.ledger() == ["key"] * must_commit

    answer = tellers.finish(teller)["answer"]
    assert answer == "committed" if must_commit else answer in ("outcome_unknown", "key_expired")
    bank.until_nothing_is_prepared()
    assert (bank.b.ledger(), bank.violations()) == (["key"] * must_commit, [])


def apply_alone(books: Books, control: gavel.Client) -> None:
    """Has the adapter acknowledge a later branch than any so far."""
    with books.connect() as connection:
        key = control.run_transaction(lambda tx: tx.join(books.shard, connection)).key
    assert control.get_transaction(key, wait="applied").applied


@only_python
@pytest.mark.parametrize("fate", ["prepared", "committed", "lost"])
def test_a_restored_cluster_says_applied_only_of_what_has_committed(
    fate: str, bank: Bank, tellers: Tellers, cluster: Cluster, control: gavel.Client, tmp_path: Path
) -> None:
    """The backup has it open. By the restore, later branches have been acknowledged, and all markers pruned."""
    bank.open(*NEVER)
    bank.a.kill_adapter()
    tellers.killed_at("before committing b", "key")
    cluster.command("backup", str(tmp_path / "backup"))
    assert len(bank.b.prepared()) == 1
    if fate == "committed":
        bank.b.end_by_hand("COMMIT")
        until("b has acknowledged it", lambda: control.get_job("ship-key").waits_for == (bank.a.shard,))
    elif fate == "lost":
        bank.b.end_by_hand("ROLLBACK")
        until("the adapter reports the loss", lambda: "lacks the branch" in stuck_transactions(bank))
    apply_alone(bank.b, control)
    bank.b.kill_adapter()
    bank.b.prune_by_hand()

    cluster.restore(tmp_path / "backup")
    bank.open(*NEVER)
    if fate == "lost":
        until("the adapter reports the loss", lambda: "lacks the branch" in stuck_transactions(bank))
        assert not control.get_transaction("key").applied
    else:
        assert control.get_transaction("key", wait="applied").applied
        assert (bank.b.ledger(), bank.violations()) == (["key"], [])


def test_markers_do_not_age_while_the_cluster_is_down(bank: Bank, cluster: Cluster, control: gavel.Client) -> None:
    bank.open()
    apply_alone(bank.a, control)
    for endpoint in cluster.endpoints:
        cluster.kill(endpoint)
    time.sleep(2)
    (real,), ((part,),) = bank.a.marked(), bank.a.sql(f"SELECT part FROM {bank.a.markers}")
    rows = ", ".join(f"('{bank.a.name_from(age, real.split('.')[1])}', true, {part})" for age in (600, 3600))
    bank.a.sql(f"INSERT INTO {bank.a.markers} VALUES {rows}")
    until("the older is pruned", lambda: bank.a.sql(f"TABLE {bank.a.horizons}"))
    assert len(bank.a.marked()) == 2


@pytest.mark.parametrize("is_answerable", [True, False], ids=["answered", "refused"])
def test_a_question_needs_no_verdict_after_a_restore(
    is_answerable: bool, bank: Bank, cluster: Cluster, control: gavel.Client, tmp_path: Path
) -> None:
    bank.open()
    apply_alone(bank.a, control)
    (name,) = bank.a.marked()
    asked = bank.a if is_answerable else bank.b
    assert asked.adapter
    asked.adapter.send_signal(signal.SIGSTOP)
    question = gavel.Part(asked.shard, f'{{"gavel_branch":"{name}"}}'.encode())
    key = control.transact(question, wait="saved", vote_timeout=4 * PATIENCE).key
    cluster.command("backup", str(tmp_path / "backup"))
    asked.adapter.send_signal(signal.SIGCONT)
    assert control.get_transaction(key, wait="applied").committed

    cluster.restore(tmp_path / "backup")
    assert control.get_transaction(key, wait="applied").applied


@only_python
def test_a_branch_does_not_wait_for_a_first_shard_that_has_been_removed(
    bank: Bank, tellers: Tellers, control: gavel.Client
) -> None:
    bank.open(*NEVER)
    bank.a.kill_adapter()
    tellers.killed_at("before committing b", "key")
    control.remove_shard(bank.a.shard, write_off=control.preview_shard_removal(bank.a.shard).write_off)
    bank.until_nothing_is_prepared()
    assert (bank.b.ledger(), bank.violations()) == (["key"], [])


@only_python
def test_a_restore_under_load_takes_no_answer_back(
    bank: Bank, tellers: Tellers, cluster: Cluster, tmp_path: Path
) -> None:
    bank.open(*QUICK)
    rushing = [tellers.start("rush") for _ in range(3)]
    await_commits(bank)
    cluster.command("backup", str(tmp_path / "backup"))
    await_commits(bank)
    until("a branch is prepared", bank.b.prepared)
    cluster.restore(tmp_path / "backup")
    cluster.command("reopen")
    await_commits(bank)

    for teller in rushing:
        tellers.finish(teller)
    bank.until_nothing_is_prepared()
    answered = {record["key"] for record in tellers.records() if record["answer"] == "committed"}
    assert (answered - set(bank.a.ledger()), bank.violations()) == (set(), [])


def await_commits(bank: Bank) -> None:
    before = len(bank.b.ledger())
    until("more transfers have committed", lambda: len(bank.b.ledger()) >= before + 5)


@mixed_too
@pauses_replicas
def test_racing_attempts_under_every_fault(
    bank: Bank, tellers: Tellers, cluster: Cluster, control: gavel.Client
) -> None:
    flags = ("--branches", "--orphan-timeout", "100ms")
    bank.open(*flags[1:])
    rushing = [tellers.start("rush") for _ in range(3)]

    def fail_adapter(which: int, how: signal.Signals) -> None:
        books = bank.both[which]
        old = books.adapter
        assert old
        old.send_signal(how)
        books.start_adapter(*flags)
        await_commits(bank)
        old.send_signal(signal.SIGCONT)

    def crash_database(which: int) -> None:
        bank.both[which].server.crash()
        bank.both[which].server.start()

    def fail_leader(how: Any) -> None:
        with how(cluster.leader()):
            await_commits(bank)

    def kill_teller(which: int) -> None:
        rushing[which].kill()
        rushing[which] = tellers.start("rush")

    faults: list[tuple[Any, ...]] = [(fail_leader, cluster.killed), (fail_leader, cluster.paused)]
    for which in (0, 1):
        faults += [(fail_adapter, which, signal.SIGKILL), (fail_adapter, which, signal.SIGSTOP)]
        faults += [(crash_database, which), (kill_teller, which)]
    for fault, *arguments in random.sample(faults * 2, 2 * len(faults)):
        await_commits(bank)
        print(fault.__name__, arguments)
        fault(*arguments)
    await_commits(bank)

    for teller in rushing:
        tellers.finish(teller)
    assert violations(bank, tellers, control) == []
    assert all(it.applied for it in control.get_transactions(bank.a.ledger(), wait="applied"))
