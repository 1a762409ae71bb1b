"""A job that has not begun is `not_started`, and one that has is handed back only once its handler has stopped."""

import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from rig import BUILT, LEASE, PATIENCE, Agent, Cluster, Proxy, Sdk, Stream, state_after, until
from test_endings import endings


def keep_dispatches_back(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
    if reply.HasField("assignments"):
        del reply.assignments.dispatches[:]
    return [reply]


@pytest.mark.parametrize("grant", ["in-the-grace", "after-the-grace"])
def test_a_job_that_never_reached_a_stopping_worker_is_not_started(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str, grant: str
) -> None:
    sdk.env["GRACE_MS"] = "300"
    worker = sdk.worker()
    stream = proxy.until_declared()
    worker.until_said("started", witness := control.enqueue(name, {"gate": "/never"}).key)
    proxy.on_reply = keep_dispatches_back
    keys = [control.enqueue(name, {"text": ""}, at_most_once=True, wait="started").key for _ in range(3)]
    if grant == "after-the-grace":
        stream.flowing.clear()
    worker.process.send_signal(signal.SIGTERM)
    worker.until_said("stopped", witness)
    stream.flowing.set()

    assert worker.exit() == "shutdown" and worker.said("started") == [witness]
    until("the jobs are taken back", lambda: all(control.get_job(key).state != "running" for key in keys))
    assert [control.get_job(key).state for key in keys] == ["waiting"] * 3


@pytest.mark.parametrize("grace", [{}, {"GRACE_MS": "50"}], ids=["no-grace", "grace"])
def test_a_worker_that_leaves_with_no_grant_gives_back_the_jobs_that_it_has_not_heard_of(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str, grace: dict[str, str]
) -> None:
    sdk.env |= grace
    sdk.keepalive_timeout = 600
    worker = sdk.worker()
    stream = proxy.until_declared()
    assert control.enqueue(name, {"text": ""}, wait="finished").state == "succeeded"
    until("that is settled", lambda: any(reply.assignments.settled for reply in stream.replies))
    proxy.on_reply = lambda stream, reply: []
    keys = [control.enqueue(name, {"text": ""}, at_most_once=True, wait="started").key for _ in range(3)]
    worker.process.send_signal(signal.SIGTERM)

    assert worker.exit() == "shutdown"
    until("the jobs are taken back", lambda: all(control.get_job(key).state != "running" for key in keys))
    assert [control.get_job(key).state for key in keys] == ["waiting"] * 3


def test_a_handler_that_is_slow_to_stop_keeps_its_job_and_its_key(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    sdk.env |= {"GRACE_MS": "50", "STAYS": "true"}
    worker, gate = sdk.worker(), tmp_path / "gate"
    proxy.until_declared()
    stubborn = {"text": "", "gate": str(gate), "stubborn": True}
    first = control.enqueue(name, stubborn, concurrency_key=name, max_attempts=1).key
    second = control.enqueue(name, {"text": ""}, concurrency_key=name).key
    worker.until_said("started", first)
    worker.process.send_signal(signal.SIGTERM)
    heir = sdk.worker("heir", cluster.endpoints)
    # For longer than a worker that has left would keep its lease.
    assert state_after(control, first, LEASE + 3) == "running"
    assert endings(proxy) == [] and heir.said("started") == []

    gate.touch()
    assert control.get_job(second, wait="finished").state == "succeeded"
    assert endings(proxy) == ["handed_back"] and heir.said("started") == [first, second]
    worker.until_said("exit", "shutdown")


def test_a_process_that_ends_before_its_handler_hands_the_job_back_as_its_last_act(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    """An SDK may instead wait for the handler."""
    sdk.env["GRACE_MS"] = "50"
    worker, gate = sdk.worker(), tmp_path / "gate"
    proxy.until_declared()
    key = control.enqueue(name, {"text": "", "gate": str(gate), "stubborn": True}, max_attempts=1).key
    worker.until_said("started", key)
    worker.process.send_signal(signal.SIGTERM)
    with suppress(subprocess.TimeoutExpired):
        worker.process.wait(3)
    gate.touch()

    assert worker.exit() == "shutdown"
    until("the job is taken back", lambda: control.get_job(key).state != "running")
    assert (control.get_job(key).state, endings(proxy)) == ("waiting", ["handed_back"])


def test_gavel_worker_gives_back_the_jobs_that_never_reached_it(
    control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    argv = [str(BUILT / "gavel"), "worker", "--queue", name, "--grace", "100ms", "--", "true"]
    worker = Agent(argv, proxy.endpoints, None, False, tmp_path / "command", {})
    try:
        proxy.until_declared()
        proxy.on_reply = keep_dispatches_back
        key = control.enqueue(name, at_most_once=True, wait="started").key
        worker.process.terminate()
        assert worker.process.wait(PATIENCE) == 0
        assert (control.get_job(key).state, endings(proxy)) == ("waiting", ["not_started"])
    finally:
        worker.kill()
