"""An attempt is timed from its handler's start, and ends when its worker says that the handler has stopped."""

import time
from pathlib import Path

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from rig import BUILT, LEASE, Agent, Proxy, Sdk, Stream, state_after, until
from test_endings import endings


def as_of_old(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
    if reply.HasField("welcome"):
        reply.welcome.invites_to_end_attempts = False
    if reply.HasField("session_opened"):
        reply.session_opened.invites_to_end_attempts = False
    if reply.HasField("assignments"):
        reply.assignments.invites_to_end_attempts = False
        for dispatch in reply.assignments.dispatches:
            dispatch.timeout_ms = dispatch.start_within_ms = 0
    return [reply]


def test_a_worker_declares_nothing_to_a_cluster_that_does_not_invite_it(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    proxy.on_reply = as_of_old
    worker = sdk.worker()
    job = control.enqueue(name, {"gate": "/never"}, timeout=1, max_attempts=1, wait="finished")
    worker.until_said("stopped", job.key)
    assert control.enqueue(name, {"text": ""}, wait="finished").state == "succeeded"
    assert job.state == "failed" and endings(proxy) == ["result"]
    assert not any(claim.ends_attempts for claim in proxy.sent("open_worker"))


def test_a_worker_declares_in_its_first_claim_but_not_to_an_older_cluster_that_it_moves_to(
    sdk: Sdk, proxy: Proxy
) -> None:
    sdk.worker()
    first = proxy.until_declared()
    assert first.sent("open_worker")[0].ends_attempts

    proxy.on_reply = as_of_old
    first.cut()
    older = proxy.until_stream_with("session_opened", other_than=first)
    assert not older.sent("open_worker")[-1].ends_attempts


@pytest.mark.parametrize("welcome_invites", [False, True], ids=["after-its-welcome", "unseen-by-its-replica"])
def test_a_worker_declares_when_its_grant_tells_it_of_a_raise(sdk: Sdk, proxy: Proxy, welcome_invites: bool) -> None:
    def set_the_welcome(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if reply.HasField("welcome"):
            reply.welcome.invites_to_end_attempts = welcome_invites
        return [reply]

    def drop_the_first_declaration(stream: Stream, request: pb.Request) -> bool:
        if request.HasField("open_worker") and len(proxy.sent("open_worker")) == 1:
            request.open_worker.ends_attempts = False
        return True

    proxy.on_reply, proxy.on_request = set_the_welcome, drop_the_first_declaration
    sdk.worker()
    proxy.until_declared()
    assert proxy.received("session_opened")[0].session_opened.invites_to_end_attempts


def test_a_worker_stops_a_handler_at_its_timeout(sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str) -> None:
    worker = sdk.worker()
    proxy.until_declared()
    job = control.enqueue(name, {"gate": "/never"}, timeout=0.2, max_attempts=2, backoff=0, wait="finished")
    assert (job.state, job.attempts) == ("failed", 2) and "time" in job.error
    assert worker.said("stopped") == [job.key] * 2 and endings(proxy) == ["stopped"] * 2


def test_the_time_that_a_job_spends_on_its_way_is_not_its_own(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    sdk.keepalive_timeout = 600  # Or it might fetch the job over another stream.
    sdk.worker()
    stream = proxy.until_declared()
    stream.flowing.clear()
    key = control.enqueue(name, {"text": ""}, timeout=1, at_most_once=True, wait="started").key
    assert state_after(control, key, 2.5) == "running"
    stream.flowing.set()
    assert control.get_job(key, wait="finished").state == "succeeded"


def test_a_keys_next_job_waits_until_a_handler_that_timed_out_has_stopped(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    worker, gate = sdk.worker(), tmp_path / "gate"
    proxy.until_declared()
    stubborn = {"text": "late", "gate": str(gate), "stubborn": True}
    first = control.enqueue(name, stubborn, concurrency_key=name, timeout=0.2, max_attempts=1).key
    second = control.enqueue(name, {"text": ""}, concurrency_key=name).key
    until("the handler has overrun", lambda: "overran" in endings(proxy))
    assert state_after(control, second, 0.6) == "waiting"

    gate.touch()
    assert control.get_job(second, wait="finished").state == "succeeded"
    assert control.get_job(first).state == "failed" and worker.said("started") == [first, second]
    assert endings(proxy) == ["overran", "stopped", "result"]


def test_a_keys_next_job_waits_until_a_cancelled_handler_has_stopped(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    worker, gate = sdk.worker(), tmp_path / "gate"
    proxy.until_declared()
    first = control.enqueue(name, {"text": "late", "gate": str(gate), "stubborn": True}, concurrency_key=name).key
    second = control.enqueue(name, {"text": ""}, concurrency_key=name).key
    worker.until_said("started", first)
    assert control.cancel_job(first).state == "cancelled"
    assert state_after(control, second, 1.5) == "waiting"

    gate.touch()
    assert control.get_job(second, wait="finished").state == "succeeded"
    assert endings(proxy) == ["stopped", "result"]


def test_a_job_that_comes_too_late_or_with_its_stop_never_begins_and_is_not_charged(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    def spoil_two(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        for dispatch in reply.assignments.dispatches:
            if dispatch.number == 1:
                dispatch.start_within_ms = 0
            elif dispatch.number == 2:
                reply.assignments.stop.append(2)
        return [reply]

    worker = sdk.worker()
    proxy.until_declared()
    proxy.on_reply = spoil_two
    job = control.enqueue(name, {"text": ""}, timeout=60, at_most_once=True, wait="finished")
    assert (job.state, worker.said("started")) == ("succeeded", [job.key])
    assert endings(proxy) == ["not_started", "not_started", "result"]


def test_a_result_in_hand_is_taken_after_a_lost_lease(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    worker, order = sdk.worker(), {"text": "paid", "gate": str(tmp_path / "gate")}
    proxy.until_declared()
    keys = [control.enqueue(name, order, at_most_once=at_most_once).key for at_most_once in (False, True)]
    for key in keys:
        worker.until_said("started", key)

    proxy.on_request = lambda stream, request: request.WhichOneof("body") not in ("worker_report", "open_worker")
    (tmp_path / "gate").touch()
    time.sleep(LEASE + 2)
    proxy.on_request = lambda stream, request: True
    for stream in list(proxy.streams):
        stream.cut()
    assert [control.get_job(key, wait="finished").json() for key in keys] == ["paid"] * 2
    assert sorted(worker.said("started")) == sorted(keys)


def test_a_timeout_does_not_interrupt_a_finish(sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str) -> None:
    def refuse(stream: Stream, request: pb.Request) -> bool:
        if request.HasField("submit_transaction"):
            stream.inject(pb.Reply(id=request.id, problem={"code": "CODE_NO_QUORUM", "detail": "says the proxy"}))
        return not request.HasField("submit_transaction")

    sdk.worker()
    proxy.until_declared()
    proxy.on_request = refuse
    key = control.enqueue(name, {"do": "finish", "text": "done"}, timeout=1, at_most_once=True).key
    until("it has tried", lambda: proxy.sent("submit_transaction"))
    assert state_after(control, key, 2.5) == "running"
    proxy.on_request = lambda stream, request: True
    assert control.get_job(key, wait="finished").state == "succeeded"


def test_gavel_worker_times_no_program_out_in_an_outage_that_it_has_yet_to_notice(
    control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    script = f'{BUILT}/gavel txn submit --completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN"'
    argv = [str(BUILT / "gavel"), "worker", "--queue", name, "--", "sh", "-c", script]
    worker = Agent(argv, proxy.endpoints, None, False, tmp_path / "command", {})
    try:
        proxy.until_declared()
        claims = len(proxy.sent("open_worker"))
        # Its gateway still answers pings, and passes heartbeats. Nothing else gets into the log.
        proxy.on_request = lambda _, request: request.WhichOneof("body") not in ("open_worker", "submit_transaction")
        key = control.enqueue(name, timeout=0.2, at_most_once=True).key
        until("the timeout is due", lambda: endings(proxy) or len(proxy.sent("open_worker")) > claims)
        until("the program has tried", lambda: endings(proxy) or proxy.sent("submit_transaction"))

        proxy.on_request = lambda stream, request: True
        for stream in list(proxy.streams):
            stream.cut()
        assert control.get_job(key, wait="finished").state == "succeeded"
    finally:
        worker.kill()
