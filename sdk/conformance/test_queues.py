"""Running a queue from each SDK: order by key, times, limits, listings, and changes in bulk."""

import time
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from rig import Cluster, Proxy, Sdk, Stream, until
from rig.marks import pauses_replicas

GIVE_UP = {"do": "give_up", "text": "broken"}


def fields(answer: dict[str, Any], names: str) -> tuple[Any, ...]:
    return tuple(answer[name] for name in names.split())


def fail_jobs(sdk: Sdk, control: gavel.Client, queue: str, keys: list[str]) -> None:
    """Leaves a worker on the queue, which fails any retry too."""
    sdk.worker()
    control.enqueue_many([gavel.JobSpec(queue, GIVE_UP, key=key) for key in keys], wait="finished")


def test_jobs_of_one_key_start_in_order(sdk: Sdk, name: str, tmp_path: Path) -> None:
    client, worker, gate = sdk.client(), sdk.worker(), tmp_path / "gate"
    job = {"queue": name, "payload": {"gate": str(gate), "text": ""}, "concurrency_key": name}
    client.call("enqueue", key=f"{name}-0", **job)
    client.call("enqueue", key=f"{name}-1", concurrency_limit=2, **job)
    client.call("transact", jobs=[job | {"key": f"{name}-{nth}", "priority": nth} for nth in range(2, 6)])
    until("two have started", lambda: len(worker.said("started")) == 2)
    assert client.call("get_job", key=f"{name}-2")["wait_reason"] == "key"
    assert fields(client.call("get_queue", queue=name), "running blocked") == (2, 4)

    gate.touch()
    assert client.call("get_job", key=f"{name}-5", wait="finished")["state"] == "succeeded"
    assert worker.said("started")[2:] == [f"{name}-{nth}" for nth in range(2, 6)]


def test_a_job_waits_for_its_time_which_is_rounded_up(sdk: Sdk, name: str) -> None:
    client, _ = sdk.client(), sdk.worker()
    later = client.call("enqueue", queue=name, payload=None, run_at="2100-01-01T05:30:00.000001+05:30")
    assert fields(later, "wait_reason due_at") == ("time", 4_102_444_800_001)

    soon = datetime.now(timezone.utc) + timedelta(seconds=0.5)
    job = client.call("enqueue", queue=name, payload={"text": ""}, run_at=soon.isoformat(), wait="finished")
    assert job["state"] == "succeeded" and time.time() >= soon.timestamp()


def test_a_thousand_jobs_make_one_transaction(sdk: Sdk, control: gavel.Client, name: str) -> None:
    client, jobs = sdk.client(), [{"queue": name, "payload": nth} for nth in range(1001)]
    assert client.call("transact", jobs=jobs)["code"] == "invalid"
    assert len(client.call("transact", jobs=jobs[:1000])["jobs"]) == 1000
    assert control.cancel_jobs(queue=name).changed == 1000


def test_a_queue_is_paused_and_limited(sdk: Sdk, name: str, tmp_path: Path) -> None:
    client, worker, limits = sdk.client(), sdk.worker(), "paused max_running max_per_s"
    assert fields(client.call("pause_queue", queue=name), limits) == (True, None, None)
    assert fields(client.call("limit_rate", queue=name, max_per_s=0.5), limits) == (True, None, 0.5)
    assert fields(client.call("limit_running", queue=name, max_running=1), limits) == (True, 1, 0.5)
    assert fields(client.call("limit_rate", queue=name, max_per_s=None), limits) == (True, 1, None)
    first, second = (client.call("enqueue", queue=name, payload={"gate": str(tmp_path / "gate")}) for _ in range(2))
    assert first["wait_reason"] == "pause"

    assert fields(client.call("resume_queue", queue=name), limits) == (False, 1, None)
    worker.until_said("started", first["key"])
    assert client.call("get_job", key=second["key"])["wait_reason"] == "limit"
    [listed] = [queue for queue in client.call("list_queues")["results"] if queue["name"] == name]
    assert fields(listed, "ready running max_running") == (1, 1, 1)
    client.call("limit_running", queue=name, max_running=None)
    worker.until_said("started", second["key"])


def test_bad_limits_and_filters_change_nothing(sdk: Sdk, control: gavel.Client, name: str) -> None:
    client, key = sdk.client(), control.enqueue(name).key
    calls: list[tuple[str, dict[str, Any]]] = [
        ("limit_running", {"queue": name, "max_running": 0}),
        ("limit_rate", {"queue": name, "max_per_s": 0}),
        ("limit_rate", {"queue": name, "max_per_s": -2}),
        ("pause_queue", {"queue": ""}),
        ("pause_queue", {"queue": f"{name} "}),
        ("iter_jobs", {"state": "succeeded"}),
        ("cancel_jobs", {"state": "waiting"}),
        ("cancel_jobs", {"state": "waiting", "queue": ""}),
        ("cancel_jobs", {"state": "waiting", "prefix": ""}),
        ("cancel_jobs", {"state": "failed", "queue": name}),
        ("retry_jobs", {"state": "waiting", "queue": name}),
        ("retry_job", {"key": key}),
        ("enqueue", {"queue": name, "payload": 0, "concurrency_limit": 2}),
        ("enqueue", {"queue": name, "payload": 0, "delay_ms": 1, "run_at": "2100-01-01T00:00:00+00:00"}),
    ]
    for do, call in calls:
        assert fields(client.call(do, **call), "code kind") == ("invalid", "refused"), (do, call)
    queue = control.get_queue(name)
    assert (queue.ready, queue.delayed, queue.max_running, queue.max_per_s) == (1, 0, None, None)


def test_a_listing_has_every_page_with_payloads_times_and_errors(sdk: Sdk, control: gavel.Client, name: str) -> None:
    client, began = sdk.client(), int(time.time() * 1000) - 1000
    control.enqueue_many(gavel.JobSpec(f"{name}-idle", nth, key=f"{name}-{nth % 2}-{nth}") for nth in range(2400))
    odd = client.call("iter_jobs", state="waiting", queue=f"{name}-idle", prefix=f"{name}-1-")["results"]
    assert sorted(int(job["payload"]) for job in odd) == list(range(1, 2400, 2))
    assert control.cancel_jobs(queue=f"{name}-idle").changed == 2400

    sdk.worker()
    control.enqueue(name, {"do": "fail", "text": "no tape"}, max_attempts=3, backoff=0.01, wait="finished")
    [failed] = client.call("iter_jobs", state="failed", queue=name)["results"]
    assert [(it["attempt"], "no tape" in it["error"]) for it in failed["errors"]] == [(1, True), (2, True), (3, True)]
    times = [began, failed["saved_at"], *(it["at"] for it in failed["errors"]), failed["finished_at"]]
    assert times == sorted(times)

    for error, matches in [(failed["error"], 1), ("another", 0)]:
        alike = {"state": "failed", "queue": name, "error": error}
        assert len(client.call("iter_jobs", **alike)["results"]) == matches
        assert client.call("retry_jobs", dry_run=True, **alike)["matched"] == matches
        assert client.call("dismiss_jobs", dry_run=True, **alike)["matched"] == matches


def test_dead_letters_are_retried_and_dismissed_alone_and_in_bulk(sdk: Sdk, control: gavel.Client, name: str) -> None:
    client, too_long = sdk.client(), f"{name}-a".ljust(255, "a")
    fail_jobs(sdk, control, name, [too_long, *(f"{name}-{kind}-{nth}" for kind in "ab" for nth in range(20))])
    assert client.call("dismiss_job", key=f"{name}-b-0")["state"] == "failed"
    assert client.call("retry_job", key=f"{name}-b-1", new_key=f"{name}-c")["key"] == f"{name}-c"

    some = {"state": "failed", "queue": name, "prefix": f"{name}-a"}
    assert fields(client.call("retry_jobs", dry_run=True, **some), "matched changed") == (21, 0)
    retried = client.call("retry_jobs", **some)
    assert (*fields(retried, "matched changed"), list(retried["skipped"])) == (21, 20, [too_long])
    assert client.said("progress")[-1] == 21

    control.get_jobs([f"{name}-c", *(f"{name}-a-{nth}.retry" for nth in range(20))], wait="finished")
    assert fields(client.call("dismiss_jobs", state="failed", queue=name), "matched changed") == (40, 40)
    assert not control.list_jobs("failed", queue=name).jobs


@pytest.mark.parametrize("do", ["retry_job", "retry_jobs", "cancel_jobs", "pause_queue"])
def test_a_late_copy_of_a_call_has_no_second_effect(
    sdk: Sdk, proxy: Proxy, control: gavel.Client, name: str, do: str
) -> None:
    client, idle = sdk.client(), f"{name}-idle"
    fail_jobs(sdk, control, name, [name])
    calls: dict[str, dict[str, Any]] = {
        "retry_job": {"key": name},
        "retry_jobs": {"state": "failed", "queue": name},
        "cancel_jobs": {"state": "waiting", "queue": idle},
        "pause_queue": {"queue": idle},
    }
    assert "code" not in client.call(do, **calls[do])
    if do.startswith("retry"):
        control.get_job(f"{name}.retry", wait="finished")
    control.resume_queue(idle)
    control.enqueue(idle)

    for copy in list(proxy.sent("unary")):

        def replace(_: Stream, request: pb.Request, copy: pb.UnaryCall = copy) -> bool:
            if request.HasField("get_job"):
                request.unary.CopyFrom(copy)
            return True

        proxy.on_request = replace
        assert client.call("get_job", key=name)["code"] == "outcome_unknown", "the copy's answer is of the wrong kind"
    assert [job.wait_reason for job in control.iter_jobs("waiting", queue=idle)] == ["worker"]
    with pytest.raises(gavel.NotFound):
        control.get_job(f"{name}.retry.retry")


def test_every_copy_of_a_call_has_the_same_id(sdk: Sdk, proxy: Proxy, name: str) -> None:
    def lose_the_first(stream: Stream, request: pb.Request) -> bool:
        if request.HasField("unary") and len(proxy.sent("unary")) == 1:
            stream.inject(pb.Reply(id=request.id, problem={"code": "CODE_OUTCOME_UNKNOWN"}))
            return False
        return True

    proxy.on_request = lose_the_first
    client = sdk.client()
    assert client.call("resume_queue", queue=name)["name"] == client.call("resume_queue", queue=name)["name"]
    first, copy, second = (call.idempotency_key for call in proxy.sent("unary"))
    assert first == copy != second


@pauses_replicas
def test_the_calls_go_on_when_the_leader_fails(sdk: Sdk, cluster: Cluster, control: gavel.Client, name: str) -> None:
    leader = cluster.leader()
    client = sdk.client([leader])
    client.call("pause_queue", queue=name)
    control.transact_many(gavel.TransactionSpec(jobs=[gavel.JobSpec(name)] * 1000) for _ in range(12))
    listing = client.send("iter_jobs", state="waiting", queue=name)
    with cluster.paused(leader):
        assert len({job["key"] for job in client.answer(listing)["results"]}) == 12_000
        assert len(client.answer(listing)["results"]) == 12_000

    leader = cluster.leader()
    cancelling = client.send("cancel_jobs", state="waiting", queue=name)
    until("it has begun", lambda: client.said("progress"))
    with cluster.killed(leader):
        assert client.answer(cancelling)["skipped"] == {}
        assert fields(client.call("get_queue", queue=name), "paused ready") == (True, 0)
        assert not client.call("resume_queue", queue=name)["paused"]
