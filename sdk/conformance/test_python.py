"""What only the Python SDK has: threads, event loops, signals and forks."""

import asyncio
import contextlib
import dataclasses
import gc
import logging
import os
import pickle
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterator
from datetime import datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any
from uuid import UUID

import pytest

import gavel
from rig import LEASE, PATIENCE, Cluster, Proxy, until

Serve = Callable[[Callable[[gavel.Attempt], object]], None]


@pytest.fixture
def serve(cluster: Cluster, name: str) -> Iterator[Serve]:
    worker = gavel.Worker(cluster.endpoints)
    thread = threading.Thread(target=worker.run, daemon=True)

    def start(handler: Callable[[gavel.Attempt], object]) -> None:
        worker.handler(name)(handler)
        thread.start()

    yield start
    worker.shutdown()
    thread.join(PATIENCE)
    assert not thread.is_alive()


def program(source: str, cluster: Cluster) -> subprocess.Popen[str]:
    env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints)}
    # From 3.12 on, Python's warning about a fork beside threads would join what the program prints.
    argv = [sys.executable, "-W", "ignore:This process:DeprecationWarning", "-c", source]
    return subprocess.Popen(argv, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


@contextlib.contextmanager
def running(source: str, cluster: Cluster) -> Iterator[subprocess.Popen[str]]:
    """A program that is killed afterwards, in case it hangs."""
    with program(source, cluster) as process:
        try:
            yield process
        finally:
            process.kill()


def test_a_coroutine_that_blocks_its_loop_keeps_the_lease(serve: Serve, control: gavel.Client, name: str) -> None:
    async def block(attempt: gavel.Attempt) -> bytes:
        time.sleep(1.25 * LEASE)
        return attempt.payload

    serve(block)
    job = control.enqueue(name, b"\xff", wait="finished")
    assert (job.attempts, job.result) == (1, b"\xff")


def test_no_exception_or_result_leaves_a_job_running(serve: Serve, control: gavel.Client, name: str) -> None:
    errors = {"StopIteration": StopIteration(), "Cancelled": asyncio.CancelledError(), "?": OSError("\udcff")}
    errors["must be a time"] = gavel.Snooze(float("nan"))
    errors["not None"] = gavel.Snooze.__new__(gavel.Snooze)  # As from a subclass that does not pass a delay on.
    endless: list[object] = []
    endless.append(endless)
    results = {"type object": object(), "float": float("nan"), "surrogates": "\udcff", "recursion": endless}
    results["type generator"] = (word for word in errors)

    def misbehave(attempt: gavel.Attempt) -> object:
        if attempt.json() in errors:
            raise errors[attempt.json()]
        return results[attempt.json()]

    serve(misbehave)
    for words in errors:
        job = control.enqueue(name, words, max_attempts=1, wait="finished")
        assert job.state == "failed" and words in job.error
    for words in results:
        job = control.enqueue(name, words, wait="finished")
        assert (job.state, job.attempts) == ("succeeded", 1)
        assert job.result.startswith(b"gavel: result dropped") and words in (job.result_dropped or "")


def generator(_: gavel.Attempt) -> Iterator[None]:
    yield


async def async_generator(_: gavel.Attempt) -> AsyncIterator[None]:
    yield


@pytest.mark.parametrize("handler", [generator, async_generator, lambda attempt: generator(attempt)])
def test_a_generator_whose_body_has_not_run_is_no_success(
    serve: Serve, control: gavel.Client, name: str, handler: Callable[[gavel.Attempt], object]
) -> None:
    serve(handler)
    job = control.enqueue(name, wait="finished")
    assert (job.state, job.attempts) == ("failed", 1) and "generator" in job.error


def test_a_failure_is_reported_although_it_cannot_be_logged(serve: Serve, control: gavel.Client, name: str) -> None:
    def fail(*_: object, **__: object) -> Any:
        raise LookupError("no request is in hand")

    factory = logging.getLogRecordFactory()
    logging.setLogRecordFactory(fail)
    try:
        serve(fail)
        assert control.enqueue(name, max_attempts=1, wait="finished").state == "failed"
    finally:
        logging.setLogRecordFactory(factory)


def test_cancelling_serve_lets_a_handler_clean_up_and_reports_nothing(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    worker, steps = gavel.Worker(cluster.endpoints), []

    @worker.handler(name)
    async def swallow_the_cancellation(attempt: gavel.Attempt) -> None:
        try:
            asyncio.get_running_loop().call_soon(serving[0].cancel)
            await asyncio.sleep(PATIENCE)
        except asyncio.CancelledError:
            await asyncio.sleep(0.1)
            steps.append("cleaned up")

    async def main() -> None:
        serving.append(asyncio.create_task(worker.serve()))
        await asyncio.wait(serving)

    serving: list[asyncio.Task[None]] = []
    key = control.enqueue(name, at_most_once=True).key
    asyncio.run(main())
    assert steps == ["cleaned up"] and serving[0].cancelled()
    assert control.get_job(key, wait="finished").state == "lost"


def test_a_second_signal_kills_a_worker_that_is_stuck(cluster: Cluster, control: gavel.Client, name: str) -> None:
    source = f"import gavel, time; w = gavel.Worker(); w.handler({name!r})(lambda _: time.sleep({PATIENCE})); w.run()"
    with program(source, cluster) as worker:
        key = control.enqueue(name, max_attempts=1, wait="started").key
        worker.send_signal(signal.SIGINT)
        with pytest.raises(subprocess.TimeoutExpired):
            worker.wait(0.5)
        worker.send_signal(signal.SIGINT)
        assert worker.wait() == -signal.SIGINT
    until("the job has been handed back", lambda: control.get_job(key).state == "waiting")


def test_a_forked_process_can_call_whatever_its_parent_has_done(cluster: Cluster, name: str) -> None:
    source = f"""
import asyncio, gavel, os
client = gavel.Client()
for _ in range(3):
    if os.fork():
        os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
    key = client.enqueue({name!r}, "x" * 500_000).key
    with gavel.Client() as own:
        print(own.cancel_job(key).state, asyncio.run(gavel.AsyncClient().get_job(key)).state, flush=True)
for call in lambda: client.enqueue({name!r}, key=key), lambda: own.get_job(key, deadline=1):
    try:
        call()
    except gavel.Error as error:
        print(type(error).__name__, error.key == key, flush=True)
worker = gavel.Worker()
worker.handler({name!r})(lambda _: worker.shutdown())
key = client.enqueue({name!r}).key
worker.run()
print(client.get_job(key).state, flush=True)
"""
    with running(source, cluster) as caller:
        printed = caller.communicate(timeout=PATIENCE)[0]
    assert printed.startswith("cancelled cancelled\n" * 3 + "KeyReused True\nInvalid True\nsucceeded\n"), printed


def test_under_gevent_calls_overlap_and_a_worker_says_that_it_cannot_run(cluster: Cluster, name: str) -> None:
    source = f"""
from gevent import monkey; monkey.patch_all()
import gavel, gevent
client = gavel.Client()
keys = [call.get().key for call in [gevent.spawn(client.enqueue, {name!r}, n) for n in range(200)]]
waits = [gevent.spawn(client.get_job, key, wait="finished") for key in keys]
gevent.sleep(0.2)
for key in keys:
    client.cancel_job(key)
print({{wait.get().state for wait in waits}}, len(set(keys)), flush=True)
worker = gavel.Worker()
worker.handler({name!r})(print)
worker.run()
"""
    with running(source, cluster) as caller:
        printed = caller.communicate(timeout=PATIENCE)[0]
    assert printed.startswith("{'cancelled'} 200\n") and "without it" in printed, printed


def test_a_call_whose_process_is_killed_is_in_doubt_and_the_next_works(cluster: Cluster, name: str) -> None:
    source = f"""
from gevent import monkey; monkey.patch_all()
import gavel, gevent, os, pathlib
client = gavel.Client()
key = client.enqueue({name!r}).key
wait = gevent.spawn(client.get_job, key, wait="finished")
gevent.sleep(0.2)
os.kill(int(pathlib.Path(f"/proc/self/task/{{os.getpid()}}/children").read_text()), 9)
wait.join()
gevent.sleep(0.2)
print("after", type(wait.exception).__name__, client.get_job(key).state)
"""
    with running(source, cluster) as caller:
        assert "after OutcomeUnknown waiting" in caller.communicate(timeout=PATIENCE)[0]


def test_a_client_that_is_dropped_hangs_up(proxy: Proxy, name: str) -> None:
    gavel.Client(proxy.endpoints, fixed_endpoints=True).enqueue(name)
    until("it has hung up", lambda: gc.collect() >= 0 and all(stream.is_cut for stream in proxy.streams))


def test_equal_payloads_are_the_same_request(control: gavel.Client, name: str) -> None:
    control.enqueue(name, {"a": 1, "b": 2}, key=name)
    assert control.enqueue(name, {"b": 2, "a": 1}, key=name).duplicate
    with pytest.raises(gavel.KeyReused) as caught:
        control.enqueue(name, {"a": 1}, key=name)
    assert pickle.loads(pickle.dumps(caught.value)).key == name


def test_hung_handlers_keep_no_job_from_running_and_no_process_from_exiting(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    source = f"""
import gavel, threading
worker = gavel.Worker(slots=3)
worker.handler({name!r})(lambda attempt: attempt.json() == "hang" and threading.Event().wait())
worker.run()
"""
    with running(source, cluster) as worker:
        hang = gavel.JobSpec(name, "hang", timeout=0.3, max_attempts=1)
        assert {job.state for job in control.enqueue_many([hang] * 3, wait="finished")} == {"failed"}
        # Their slots are held for 30 s, and their threads for good.
        assert control.enqueue(name, "return", wait="finished", deadline=30 + PATIENCE).state == "succeeded"
        assert control.enqueue_many([hang], wait="finished")[0].state == "failed"
        worker.terminate()
        assert "still running" in worker.communicate(timeout=PATIENCE / 2)[0]
        assert worker.returncode == 0


def test_a_handler_keeps_its_thread_local_state(serve: Serve, control: gavel.Client, name: str) -> None:
    local = threading.local()
    serve(lambda attempt: vars(local).setdefault("first", attempt.json()))
    assert [control.enqueue(name, n, wait="finished").json() for n in range(5)] == [0] * 5


def test_a_worker_on_a_thread_outlasts_the_main_thread(cluster: Cluster, control: gavel.Client, name: str) -> None:
    source = f"""
import gavel, threading
worker = gavel.Worker()
worker.handler({name!r})(lambda attempt: threading.main_thread().join())
threading.Thread(target=worker.run).start()
"""
    with running(source, cluster):
        for _ in range(2):
            job = control.enqueue(name, max_attempts=1, wait="finished")
            assert job.state == "succeeded", job.error


def test_the_jobs_of_a_transaction_may_come_from_a_generator_that_calls_the_client(cluster: Cluster, name: str) -> None:
    source = f"""
import gavel
client = gavel.Client()
jobs = (gavel.JobSpec({name!r}, client.enqueue({name!r}).key) for _ in range(2))
print(client.transact(gavel.Part("shard-0", {{"item": {name!r}, "add": 1}}), jobs=jobs).state)
"""
    with running(source, cluster) as caller:
        assert caller.communicate(timeout=PATIENCE)[0] == "committed\n"


def test_a_blocking_call_on_the_sdks_own_thread_is_an_error_and_no_deadlock(cluster: Cluster, name: str) -> None:
    source = f"""
import gavel, queue
client, raised = gavel.Client(), queue.SimpleQueue()
def call():  # As a log handler or a finalizer might.
    try:
        client.enqueue({name!r})
    except RuntimeError as error:
        raised.put(error)
gavel._thread.loop().call_soon_threadsafe(call)
print(raised.get())
"""
    with running(source, cluster) as caller:
        assert "would wait for itself" in caller.communicate(timeout=PATIENCE)[0]


def test_a_signal_to_a_forked_child_is_the_childs_alone(cluster: Cluster, control: gavel.Client, name: str) -> None:
    source = f"""
import gavel, multiprocessing, time
worker = gavel.Worker()

@worker.handler({name!r})
def terminate_a_child(attempt):
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(5,))
    child.start()
    time.sleep(attempt.json())
    child.terminate()
    child.join()
    return child.exitcode

worker.run()
"""
    with running(source, cluster) as worker:
        for delay in 0.2, 0, 0, 0:
            assert control.enqueue(name, delay, wait="finished").json() == -signal.SIGTERM
        worker.terminate()
        assert worker.wait(PATIENCE) == 0


@pytest.mark.parametrize("imports", ["gavel", "grpc, gavel"])
def test_grpc_leaves_a_forked_child_alone(cluster: Cluster, control: gavel.Client, name: str, imports: str) -> None:
    """Its fork handlers start threads in the child, which now and then abort it."""
    source = f"""
import {imports}, os
worker = gavel.Worker()

@worker.handler({name!r})
def count_the_threads_of_a_child(attempt):
    if not (child := os.fork()):
        os._exit(len(os.listdir("/proc/self/task")))
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])

worker.run()
"""
    with running(source, cluster):
        assert [control.enqueue(name, wait="finished").json() for _ in range(10)] == [1] * 10


def worker_that_holds_the_lock(name: str, prelude: str = "") -> str:
    """Its payload is for how many seconds. It then returns the ids of its children."""
    return f"""
import ctypes, gavel, glob, pathlib, sys
{prelude}
worker = gavel.Worker()

@worker.handler({name!r})
def hold(attempt):
    ctypes.PyDLL(None).sleep(attempt.json())
    lists = [pathlib.Path(path).read_text() for path in glob.glob("/proc/self/task/*/children")]
    return [int(child) for child in "".join(lists).split()]

worker.run()
"""


def test_a_handler_that_keeps_the_interpreters_lock_keeps_the_lease(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    with running(worker_that_holds_the_lock(name), cluster):
        assert control.enqueue(name, int(2 * LEASE), at_most_once=True, wait="finished").state == "succeeded"


def test_a_worker_that_runs_no_python_keeps_its_jobs_and_gets_no_more_until_it_does(
    cluster: Cluster, control: gavel.Client, name: str, tmp_path: Path
) -> None:
    source = f"""
import ctypes, gavel
worker = gavel.Worker(name={name!r}, slots=4)
worker.handler({name!r})(lambda attempt: ctypes.PyDLL(None).system(attempt.payload))
worker.run()
"""
    os.mkfifo(gate := tmp_path / "gate")
    with running(source, cluster):
        held = control.enqueue(name, f"read -r _ < {gate}".encode(), at_most_once=True, wait="started").key
        try:
            until("it asks for no more", lambda: cluster.slots_of(name) == 0)
            other = control.enqueue(name, b"true").key
            time.sleep(2 * LEASE)
            assert (control.get_job(held).state, control.get_job(other).attempts) == ("running", 0)
        finally:
            gate.write_text("\n")
        assert [control.get_job(key, wait="finished").state for key in (held, other)] == ["succeeded"] * 2


def test_the_job_of_a_worker_that_never_gets_the_lock_back_ends_with_its_timeout(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    with running(worker_that_holds_the_lock(name), cluster):
        job = control.enqueue(name, 600, timeout=5, max_attempts=1, wait="finished")
        assert job.state == "failed" and "time" in job.error


def test_a_worker_whose_log_is_not_read_goes_on(cluster: Cluster, control: gavel.Client, name: str) -> None:
    source = f"""
import gavel
worker = gavel.Worker()
worker.handler({name!r})(lambda attempt: attempt.json() or {{}}["more than a pipe holds" * 9999])
worker.run()
"""
    with running(source, cluster):
        assert control.enqueue(name, 0, max_attempts=1, wait="finished").state == "failed"
        assert control.enqueue(name, 1, wait="finished").state == "succeeded"


def test_a_killed_worker_loses_its_lease_though_its_forked_child_lives(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    source = f"""
import gavel, os, signal, sys
worker = gavel.Worker()

@worker.handler({name!r})
def die(attempt):
    if os.fork():
        os.kill(os.getpid(), signal.SIGKILL)
    print(os.getpid(), flush=True)
    signal.pause()

worker.run()
"""
    with running(source, cluster) as worker:
        assert worker.stdout
        key = control.enqueue(name, at_most_once=True).key
        child = int(worker.stdout.readline())
        try:
            assert control.get_job(key, wait="finished").state == "lost"
        finally:
            os.kill(child, signal.SIGKILL)


def test_the_sessions_process_outlasts_sigterm_and_its_death_stops_the_worker(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    with running(worker_that_holds_the_lock(name), cluster) as worker:
        (session,) = control.enqueue(name, 0, wait="finished").json()
        os.kill(session, signal.SIGTERM)
        assert control.enqueue(name, 0, wait="finished").json() == [session]
        os.kill(session, signal.SIGKILL)
        assert "has died" in worker.communicate(timeout=PATIENCE)[0]
        assert worker.returncode == 1


@pytest.mark.parametrize(
    "prelude", ["sys.frozen = True", "sys.executable = '/no/python'", "import grpc; sys.path.clear()"]
)
def test_a_worker_that_can_start_no_process_holds_its_own_session(
    cluster: Cluster, control: gavel.Client, name: str, prelude: str
) -> None:
    with running(worker_that_holds_the_lock(name, prelude), cluster) as worker:
        assert control.enqueue(name, 0, wait="finished").json() == []
        worker.terminate()
        assert "can cost this worker its lease" in worker.communicate(timeout=PATIENCE)[0]
        assert worker.returncode == 0


def test_a_workers_settings_may_be_of_the_programs_own_types(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    """The session's process cannot import those."""
    source = f"""
import enum, gavel
class Name(str, enum.Enum):
    QUEUE = {name!r}
class Size(enum.IntEnum):
    SMALL = 2
class Seconds(float): ...
class Mine(gavel.Credentials): ...
worker = gavel.Worker(name=Name.QUEUE, slots=Size.SMALL, keepalive_timeout=Seconds(1), credentials=Mine())
worker.handler(Name.QUEUE)(lambda attempt: worker.shutdown())
worker.run()
"""
    key = control.enqueue(name).key
    with running(source, cluster) as worker:
        printed = worker.communicate(timeout=PATIENCE)[0]
        assert worker.returncode == 0 and "can cost this worker its lease" not in printed, printed
    assert control.get_job(key).state == "succeeded"


@pytest.mark.parametrize("define", ["def", "async def"])
def test_a_forked_child_that_leaves_its_handler_exits(
    cluster: Cluster, control: gavel.Client, name: str, define: str
) -> None:
    """If it went on as its parent does, it would run its copies of the jobs that were about to start."""
    source = f"""
import gavel, os, signal, sys
worker = gavel.Worker()

@worker.handler({name!r})
{define} fork(attempt):
    if child := os.fork():
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    signal.alarm(10)
    eval(attempt.json())

worker.run()
"""
    with running(source, cluster):
        for ending, code in ("sys.exit(3)", 3), ("sys.exit()", 0), ("None", 0), ("1 / 0", 1):
            assert control.enqueue(name, ending, wait="finished").json() == code


def test_a_job_that_is_cancelled_while_a_handler_keeps_the_lock_never_starts(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    source = f"""
import ctypes, gavel, os
worker = gavel.Worker(slots=17)

@worker.handler({name!r})
def hold(attempt):
    if attempt.json() == "hold":
        ctypes.PyDLL(None).system(b"echo holding; read -r _ < " + attempt.key.encode())
    else:
        os.write(1, b"a cancelled job ran")

worker.run()
"""
    with tempfile.TemporaryDirectory() as folder, running(source, cluster) as worker:
        assert worker.stdout
        os.mkfifo(gate := f"{folder}/gate")
        control.enqueue(name, "hold", key=gate)
        assert worker.stdout.readline() == "holding\n"
        for _ in range(16):
            control.cancel_job(control.enqueue(name, "x" * 200_000, wait="started").key)
        time.sleep(2)  # For the last cancellation to reach the worker's machine.
        Path(gate).write_text("\n")
        assert control.get_job(gate, wait="finished").state == "succeeded"
        worker.terminate()
        assert "a cancelled job ran" not in worker.communicate(timeout=PATIENCE)[0]


def test_everyday_values_are_payloads_and_results(serve: Serve, control: gavel.Client, name: str) -> None:
    @dataclasses.dataclass
    class Line:
        price: Decimal
        tags: set[str]

    zero = "00000000-0000-0000-0000-000000000000"
    value = {200: datetime(2030, 1, 2), "line": Line(Decimal("0.10"), {"b", "a"}), UUID(zero): timedelta(minutes=1)}
    plain = {"200": "2030-01-02T00:00:00", "line": {"price": "0.10", "tags": ["a", "b"]}, zero: 60}
    serve(lambda attempt: [attempt.json(), value])
    job = control.enqueue(name, value, delay=timedelta(milliseconds=1), wait="finished", deadline=timedelta(minutes=1))
    assert job.json() == [plain, plain]


@pytest.mark.parametrize("key", [0, False, (), b""])
def test_no_false_value_passes_for_a_key_that_was_left_out(control: gavel.Client, name: str, key: Any) -> None:
    with pytest.raises((TypeError, gavel.Invalid)):
        control.enqueue(name, key=key)
    with pytest.raises((TypeError, gavel.Invalid)):
        control.transact(gavel.Part("shard-0", None), key=key)


def test_an_endpoint_that_cannot_be_reached_does_not_hide_anothers_refusal(cluster: Cluster) -> None:
    with socket.create_server(("127.0.0.1", 0)) as deaf:
        endpoints = [cluster.endpoints[0], f"127.0.0.1:{deaf.getsockname()[1]}"]
        with gavel.Client(endpoints, cluster="another", deadline=0.1) as client:

            def names_the_refusal() -> bool:
                with pytest.raises(gavel.Error) as raised:
                    client.get_job("k")
                return "this is cluster" in str(raised.value)

            until("it is refused", names_the_refusal)
            assert all(names_the_refusal() for _ in range(50))


def test_a_spec_that_was_made_with_generators_is_whole_each_time(control: gavel.Client, name: str) -> None:
    parts = (gavel.Part(f"shard-{n}", {"item": name, "add": 1}) for n in range(2))
    spec = gavel.TransactionSpec(parts, jobs=iter([gavel.JobSpec(name)]))
    for _ in range(2):
        [outcome] = control.transact_many([spec])
        assert (outcome.committed, len(outcome.votes), len(outcome.jobs)) == (True, 2, 1)


def test_whole_milliseconds_are_sent_as_they_are_and_others_rounded_up(proxy: Proxy, name: str) -> None:
    times: list[float | timedelta] = [16.1, timedelta(milliseconds=16100), 2.007, 2.007001]
    with gavel.Client(proxy.endpoints, fixed_endpoints=True, deadline=PATIENCE) as client:
        keys = [client.enqueue(name, timeout=each, backoff=each).key for each in times]
    sent = {it.job.key: (it.job.timeout_ms, it.job.backoff_ms) for it in proxy.sent("submit_job")}
    assert [sent[key] for key in keys] == [(millis, millis) for millis in (16100, 16100, 2007, 2008)]


@pytest.mark.parametrize(
    "bad", [{"payload": float("nan")}, {"max_attempts": -1}, {"delay": float("inf")}, {"key": "\udcff"}]
)
def test_a_value_that_cannot_be_encoded_fails_alone_in_a_batch(control: gavel.Client, name: str, bad: Any) -> None:
    jobs = [gavel.JobSpec(name), gavel.JobSpec(name, **bad), gavel.JobSpec(name)]
    with pytest.raises(gavel.BatchError) as caught:
        control.enqueue_many(jobs)
    assert {index: type(error) for index, error in caught.value.failed.items()} == {1: gavel.Invalid}
    assert len(list(control.iter_jobs("waiting", queue=name))) == 2


def test_a_value_of_the_wrong_type_keeps_a_whole_batch_from_being_sent(control: gavel.Client, name: str) -> None:
    with pytest.raises(TypeError):
        control.enqueue_many([gavel.JobSpec(name), gavel.JobSpec(name, object())])
    assert not list(control.iter_jobs("waiting", queue=name))
