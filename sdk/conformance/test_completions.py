"""An attempt owns its completion: none is sent after a stop, and one that has not committed fails the attempt."""

import signal
from pathlib import Path

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2
from rig import AGENTS, BUILT, Agent, Json, Proxy, Sdk, Stream
from test_endings import endings

WITH_COMPLETES = [language for language in AGENTS if language not in ("java", "typescript")]
"""The others' clients take no completion."""
WITH_BRANCHES = [language for language in AGENTS if language not in ("rust", "typescript")]
each_way = pytest.mark.parametrize(
    ("sdk", "order"),
    [pytest.param(language, {}, id=f"{language}-client") for language in WITH_COMPLETES]
    + [pytest.param(language, {"branches": True}, id=f"{language}-branches") for language in WITH_BRANCHES],
    indirect=["sdk"],
)


def complete(**more: object) -> Json:
    return {"do": "complete", "text": "done", **more}


@each_way
def test_a_completion_that_commits_ends_its_job(
    sdk: Sdk, order: Json, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    sdk.worker()
    job = control.enqueue(name, complete(**order), wait="finished")
    assert (job.state, job.attempts, job.json()) == ("succeeded", 1, "done")
    job = control.enqueue(name, complete(**order, text="x" * 70_000), wait="finished")
    assert (job.state, job.attempts) == ("succeeded", 1) and job.result_dropped
    assert proxy.sent("submit_transaction")[-1].transaction.completes.result == job.result


@each_way
def test_no_completion_is_sent_after_a_stop(
    sdk: Sdk, order: Json, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    sdk.env["GRACE_MS"] = "50"
    worker = sdk.worker()
    proxy.until_declared()
    timed_out = control.enqueue(name, complete(**order, late=True), timeout=0.2, max_attempts=1, wait="finished")
    worker.until_said("tried", timed_out.key)
    assert timed_out.state == "failed" and "time" in timed_out.error

    worker.until_said("started", key := control.enqueue(name, complete(**order, late=True)).key)
    worker.process.send_signal(signal.SIGTERM)
    assert worker.exit() == "shutdown" and key in worker.said("tried")
    assert control.get_job(key).state == "waiting" and not proxy.sent("submit_transaction")


@each_way
def test_a_handler_that_returns_without_its_completion_has_failed(
    sdk: Sdk, order: Json, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    worker = sdk.worker()
    doomed = complete(**order, roll_back=True, parts=[{"shard": "shard-0", "payload": {"item": name, "add": -1}}])
    job = control.enqueue(name, doomed, max_attempts=2, backoff=0, wait="finished")
    assert (job.state, worker.said("tried"), endings(proxy)) == ("failed", [job.key] * 2, ["error"] * 2)


@pytest.mark.parametrize("sdk", WITH_COMPLETES, indirect=True)
def test_a_handler_that_returns_while_its_completion_may_yet_commit_reports_that_as_unknown(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    def pending_and_then_refused(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if reply.HasField("transaction") and len(proxy.sent("submit_transaction")) > 1:
            return [pb.Reply(id=reply.id, problem={"code": "CODE_FORBIDDEN", "detail": "says the proxy"})]
        if reply.HasField("transaction"):
            reply.transaction.state = types_pb2.TRANSACTION_STATE_PENDING
        return [reply]

    proxy.on_reply = pending_and_then_refused
    sdk.worker()
    doomed = complete(parts=[{"shard": "shard-0", "payload": {"item": name, "add": -1}}])
    assert control.enqueue(name, doomed, at_most_once=True, wait="finished").state == "lost"
    assert endings(proxy) == ["unknown"]


def test_a_program_that_exits_with_0_without_its_completion_has_failed(
    control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    submit = f'{BUILT}/gavel txn submit --part shard-0=@- --completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN"'
    script = f"case $GAVEL_JOB_KEY in *plain) ;; *) {submit};; esac; exit 0"
    argv = [str(BUILT / "gavel"), "worker", "--queue", name, "--", "sh", "-c", script]
    worker = Agent(argv, proxy.endpoints, None, False, tmp_path / "command", {})
    try:
        jobs = [
            control.enqueue(name, {"item": name, "add": add}, key=f"{name}-{key}", max_attempts=1, wait="finished")
            for key, add in (("refused", -1), ("plain", 0), ("committed", 1))
        ]
        assert [job.state for job in jobs] == ["failed", "succeeded", "succeeded"]
    finally:
        worker.kill()
