"""An attempt is charged to its job only if the job is at fault, and work that is done is not done again."""

import itertools
import json
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import gavel
from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2
from rig import AGENTS, BUILT, Agent, Cluster, Json, Proxy, Sdk, Stream, until


def endings(proxy: Proxy) -> list[str]:
    """Each is counted once, since a worker must repeat what it holds after every grant."""
    sent = [(it.dispatch, it.WhichOneof("outcome")) for report in proxy.sent("worker_report") for it in report.endings]
    return [str(outcome) for _, outcome in dict.fromkeys(sent)]


def finish(*parts: Json, **more: object) -> Json:
    return {"do": "finish", "text": "done", "parts": parts, **more}


def test_a_snooze_waits_and_costs_no_attempt(sdk: Sdk, control: gavel.Client, name: str) -> None:
    worker, order = sdk.worker(), {"do": "snooze", "delay_ms": 300, "text": "awake"}
    for at_most_once in False, True:
        began = time.monotonic()
        job = control.enqueue(name, order, max_attempts=1, at_most_once=at_most_once, wait="finished")
        assert (job.state, job.json()) == ("succeeded", "awake") and time.monotonic() - began >= 0.9
    assert worker.said("attempt") == [1, 2, 3, 4] * 2


def test_a_worker_whose_grace_runs_out_hands_its_jobs_back_at_no_cost(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    sdk.env["GRACE_MS"] = "100"
    order = {"text": "done", "gate": str(tmp_path / "gate")}
    once = control.enqueue(name, order, at_most_once=True).key
    key = control.enqueue(name, order, max_attempts=1).key
    for deployment in range(3):
        worker = sdk.worker(f"worker-{deployment}")
        worker.until_said("started", key)
        if not deployment:
            worker.until_said("started", once)
        worker.process.send_signal(signal.SIGTERM)
        assert worker.exit() == "shutdown" and key in worker.said("stopped")
        assert control.get_job(key).state == "waiting"
    assert set(endings(proxy)) == {"handed_back"} and control.get_job(once).state == "lost"

    (tmp_path / "gate").touch()
    sdk.worker()
    assert control.get_job(key, wait="finished").state == "succeeded"


def test_a_job_that_arrives_after_the_grace_is_never_started(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    sdk.env["GRACE_MS"] = "50"
    worker = sdk.worker()
    stream = proxy.until_declared()
    worker.until_said("started", witness := control.enqueue(name, {"gate": "/never"}).key)
    stream.flowing.clear()
    late = control.enqueue(name, {"text": "done"}, at_most_once=True, wait="started").key
    worker.process.send_signal(signal.SIGTERM)
    worker.until_said("stopped", witness)
    stream.flowing.set()

    assert worker.exit() == "shutdown" and late not in worker.said("started")
    control.cancel_job(witness)
    sdk.worker("heir")
    assert control.get_job(late, wait="finished").state == "succeeded"


def test_a_finish_needs_no_part(sdk: Sdk, control: gavel.Client, name: str) -> None:
    worker = sdk.worker()
    chained = finish(jobs=[{"key": f"{name}-next", "queue": name, "payload": {"text": "next"}}])
    job = control.enqueue(name, chained, wait="finished")
    assert (job.state, job.json()) == ("succeeded", "done")
    assert control.get_job(f"{name}-next", wait="finished").json() == "next"
    assert worker.said("started") == [job.key, f"{name}-next"]


def test_a_finish_that_can_never_work_fails_its_job_at_once(sdk: Sdk, control: gavel.Client, name: str) -> None:
    worker, part = sdk.worker(), {"shard": "shard-0", "payload": {"item": name, "add": 1}}
    taken = control.enqueue(f"{name}-other", 1).key
    orders = [
        finish(*[part] * 65),
        finish(part, jobs=[{"queue": ""}]),
        finish(part, jobs=[{"key": "", "queue": name}]),
        finish(part, jobs=[{"key": taken, "queue": name}]),
    ]
    jobs = [control.enqueue(name, order, backoff=0, wait="finished") for order in orders]
    assert [job.state for job in jobs] == ["failed"] * len(orders)
    assert worker.said("started") == [job.key for job in jobs]


def test_a_finish_from_another_task_ends_its_attempt_as_the_handlers_own_would(
    sdk: Sdk, control: gavel.Client, name: str
) -> None:
    worker = sdk.worker()
    job = control.enqueue(name, finish(jobs=[{"queue": ""}], spawned=True), backoff=0, wait="finished")
    assert (job.state, worker.said("started")) == ("failed", [job.key])


def test_a_finish_waits_for_a_shard_that_has_not_joined_yet(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    worker = sdk.worker()
    key = control.enqueue(name, finish({"shard": name, "payload": {"add": 1}}), max_attempts=1).key
    until(
        "the transaction has been refused",
        lambda: len(proxy.sent("submit_transaction")) > 1 or control.get_job(key).state == "failed",
    )
    sdk.shard()
    assert (control.get_job(key, wait="finished").state, worker.said("started")) == ("succeeded", [key])


def test_a_finish_with_too_large_a_result_still_commits(sdk: Sdk, control: gavel.Client, name: str) -> None:
    sdk.worker()
    order = finish({"shard": "shard-0", "payload": {"item": name, "add": 1}}, text="x" * 70_000)
    job = control.enqueue(name, order, wait="finished")
    assert (job.state, job.attempts) == ("succeeded", 1) and job.result_dropped
    assert job.result.startswith(b"gavel: result dropped")


def test_a_finish_that_is_pending_is_sent_again_and_is_unknown_if_it_is_then_refused(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    def pending_and_then_refused(reply: pb.Reply) -> pb.Reply:
        if reply.HasField("transaction") and len(proxy.sent("submit_transaction")) > 3:
            return pb.Reply(id=reply.id, problem={"code": "CODE_FORBIDDEN", "detail": "says the proxy"})
        if reply.HasField("transaction"):
            reply.transaction.state = types_pb2.TRANSACTION_STATE_PENDING
        return reply

    proxy.on_reply = lambda stream, reply: [pending_and_then_refused(reply)]
    sdk.worker()
    refused = finish({"shard": "shard-0", "payload": {"item": name, "add": -1}})
    assert control.enqueue(name, refused, at_most_once=True, wait="finished").state == "lost"
    keys = [sent.transaction.key for sent in proxy.sent("submit_transaction")]
    assert keys == keys[:1] * 4


def test_a_finish_is_sent_under_a_new_key_after_a_retryable_abort(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    keys: list[str] = []

    def not_now_twice(stream: Stream, request: pb.Request) -> bool:
        if request.HasField("submit_transaction"):
            transaction = request.submit_transaction.transaction
            if transaction.key not in keys:
                keys.append(transaction.key)
            if keys.index(transaction.key) < 2:
                transaction.parts[0].payload = b'{"refuse":"not now"}'
        return True

    shard, worker = sdk.shard(), sdk.worker()
    proxy.on_request = not_now_twice
    job = control.enqueue(name, finish({"shard": name, "payload": {"add": 1}}), at_most_once=True, wait="finished")
    assert (job.state, worker.said("started"), len(keys)) == ("succeeded", [job.key], 3), job.error
    shard.until_said("commit", keys[2])
    assert shard.said("commit") == keys[2:]


def test_a_finish_is_no_longer_sent_once_its_job_is_cancelled(
    sdk: Sdk, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    worker = sdk.worker()
    key = control.enqueue(name, finish({"shard": name, "payload": {"add": 1}}, spawned=True)).key
    until("it has been refused", lambda: len(proxy.sent("submit_transaction")) > 1)
    control.cancel_job(key)

    def is_quiet() -> bool:
        before = len(proxy.sent("submit_transaction"))
        time.sleep(2)
        return len(proxy.sent("submit_transaction")) == before

    until("it has stopped trying", is_quiet)
    assert worker.process.poll() is None


def test_a_finish_outlasts_a_clients_deadline(control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path) -> None:
    """Every SDK and `--completes` at once, since it takes over 40 s. The shard that they need joins only then."""
    sdks = [Sdk(language, proxy, f"{name}-{language}", tmp_path / language) for language in AGENTS]
    script = f'{BUILT}/gavel txn submit --part {name}={{}} --completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN"'
    argv = [str(BUILT / "gavel"), "worker", "--queue", f"{name}-command", "--", "sh", "-c", script]
    command = Agent(argv, proxy.endpoints, None, False, tmp_path / "command", {})
    try:
        for sdk in sdks:
            (tmp_path / sdk.language).mkdir()
            sdk.worker()
        order = finish({"shard": name, "payload": {"add": 1}})
        queues = [f"{name}-{kind}" for kind in [*AGENTS, "command"]]
        keys = [control.enqueue(queue, order, at_most_once=True, wait="started").key for queue in queues]
        time.sleep(43)
        sdks[0].shard(name=name)
        states = {queue: control.get_job(key, wait="finished").state for queue, key in zip(queues, keys, strict=True)}
        assert states == dict.fromkeys(queues, "succeeded")
    finally:
        for agent in [command, *(agent for sdk in sdks for agent in sdk.agents)]:
            agent.kill()


def test_a_finish_waits_a_minute_for_a_shard_that_has_never_joined_and_longer_for_one_that_has(
    control: gavel.Client, proxy: Proxy, name: str, tmp_path: Path
) -> None:
    """Every SDK and `--completes` at once. The jobs have no timeout, so nothing else would free their slots."""
    # Timed: the minute's last try may have only 0.5 s, and one that goes unanswered leaves its job in doubt.

    def refuse_shard_0(stream: Stream, request: pb.Request) -> bool:
        is_refused = any(part.shard == "shard-0" for part in request.submit_transaction.transaction.parts)
        if is_refused:
            problem = {"code": "CODE_SHARD_UNAVAILABLE", "detail": 'shard "shard-0" has been silent'}
            stream.inject(pb.Reply(id=request.id, problem=problem))
        return not is_refused

    proxy.on_request = refuse_shard_0
    sdks = [Sdk(language, proxy, f"{name}-{language}", tmp_path / language) for language in AGENTS]
    script = f'{BUILT}/gavel txn submit --part "$(cat)" --completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN"'
    argv = [str(BUILT / "gavel"), "worker", "--slots", "2", "--queue", f"{name}-command", "--", "sh", "-c", script]
    command = Agent(argv, proxy.endpoints, None, False, tmp_path / "command", {})

    def start(shard: str) -> list[str]:
        payload = {"item": name, "add": 1}
        orders: dict[str, Json | bytes] = {sdk.language: finish({"shard": shard, "payload": payload}) for sdk in sdks}
        orders["command"] = f"{shard}={json.dumps(payload)}".encode()
        return [
            control.enqueue(f"{name}-{kind}", order, at_most_once=True, wait="started").key
            for kind, order in orders.items()
        ]

    try:
        for sdk in sdks:
            (tmp_path / sdk.language).mkdir()
            sdk.worker()
        delayed, mistaken = start("shard-0"), start("shrad-0")
        with ThreadPoolExecutor(len(mistaken)) as pool:
            jobs = list(pool.map(lambda key: control.get_job(key, wait="finished", deadline=90), mistaken))
        assert [job.state for job in jobs] == ["failed"] * len(jobs)
        assert all("shrad-0" in job.error and "has not joined" in job.error for job in jobs), jobs
        time.sleep(3)
        proxy.on_request = lambda stream, request: True
        assert {control.get_job(key, wait="finished").state for key in delayed} == {"succeeded"}
    finally:
        for agent in [command, *(agent for sdk in sdks for agent in sdk.agents)]:
            agent.kill()


def test_a_retried_job_has_the_first_jobs_key_and_can_end_by_a_finish(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, name: str
) -> None:
    worker, order = sdk.worker(), finish({"shard": "shard-0", "payload": {"item": name, "add": -1}})
    assert control.enqueue(name, order, key=name, max_attempts=1, wait="finished").state == "failed"
    control.transact(gavel.Part("shard-0", {"item": name, "add": 1}), wait="applied")

    retry = cluster.command("retry", name, of="job")["key"]
    assert control.get_job(retry, wait="finished").state == "succeeded"
    assert worker.said("started") == [name, name] and control.get_job(name).state == "failed"
    until("the item is taken once", lambda: cluster.stock("shard-0", name) == (0, 0))


def test_deployments_under_load_and_through_failovers_fail_no_job_and_repeat_no_effect(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, name: str
) -> None:
    sdk.env["GRACE_MS"] = "1"
    is_over, names = threading.Event(), map(str, itertools.count())
    orders: list[Json] = [finish({"shard": "shard-0", "payload": {"item": name, "add": 1}}), {"text": "done"}]

    def submit(at_most_once: bool) -> list[str]:
        keys = []
        while not is_over.wait(0.005):
            keys.append(control.enqueue(name, orders[at_most_once], at_most_once=at_most_once).key)
        return keys

    def deploy() -> None:
        worker = sdk.worker(next(names), cluster.endpoints)
        until("it has work", lambda: len(worker.said("started")) >= 20)
        worker.process.send_signal(signal.SIGTERM)
        assert worker.exit() == "shutdown"

    with ThreadPoolExecutor(8) as callers:
        submitted = [callers.submit(submit, at_most_once) for at_most_once in [False, True] * 4]
        try:
            for _ in range(3):
                deploy()
                with cluster.killed(cluster.leader()):
                    deploy()
        finally:
            is_over.set()
    repeatable, single = ([key for keys in submitted[first::2] for key in keys.result()] for first in (0, 1))

    sdk.worker("last", cluster.endpoints)
    assert {control.get_job(key, wait="finished").state for key in repeatable} == {"succeeded"}
    assert {control.get_job(key, wait="finished").state for key in single} <= {"succeeded", "lost"}
    starts = Counter(key for agent in sdk.agents for key in agent.said("started"))
    assert max(starts[key] for key in single) == 1
    control.transact(gavel.Part("shard-0", {"item": name, "add": 0}), wait="applied")
    assert cluster.stock("shard-0", name) == (len(repeatable), 0)
