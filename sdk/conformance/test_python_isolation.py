"""No Python handler holds up another job's ending, or passes the cost of what it does to a job that never began."""

import os
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from rig import PATIENCE, Cluster, Proxy, Stream, until
from test_endings import endings
from test_python import running

NEEDS_GROUPS = pytest.mark.skipif(sys.version_info < (3, 11), reason="it needs TaskGroup")
HOLDERS = {
    "the event loop": "async def hold(attempt): os.system(attempt.payload)",
    "the interpreter's lock": "def hold(attempt): ctypes.PyDLL(None).system(attempt.payload)",
}


class Gate:
    """A shell's command that says when it has begun, and then waits."""

    def __init__(self, path: Path) -> None:
        os.mkfifo(path)
        self._path, self._reached = path, path.with_suffix(".reached")
        self._fd = os.open(path, os.O_RDWR)
        self.command = f"touch {self._reached}; exec timeout 100 head -n 1 {path} >/dev/null".encode()

    def until_reached(self) -> None:
        until("the handler has begun", self._reached.exists)

    def open(self) -> None:
        os.write(self._fd, b"\n")

    def close(self) -> None:
        self.open()
        os.close(self._fd)


@pytest.fixture
def gates(tmp_path: Path) -> Iterator[list[Gate]]:
    made = [Gate(tmp_path / f"gate-{n}") for n in range(2)]
    yield made
    for gate in made:
        gate.close()


def worker_with(holder: str, name: str, other: str, endpoints: list[str] | None = None) -> str:
    return f"""
import asyncio, ctypes, gavel, os
from concurrent.futures import ThreadPoolExecutor as Pool
worker = gavel.Worker({endpoints!r}, fixed_endpoints={bool(endpoints)}, name={name!r}, slots=4, keepalive_timeout=4)
{HOLDERS[holder]}
{other}
worker.handler("{name}-hold")(hold)
worker.handler({name!r})(other)
worker.run()
"""


@pytest.mark.parametrize("value", ["None", "gavel.Finish(jobs=[gavel.JobSpec('unserved')])"])
def test_a_plain_handler_starts_and_ends_while_the_event_loop_is_held(
    cluster: Cluster, control: gavel.Client, name: str, gates: list[Gate], value: str
) -> None:
    other = f"def other(attempt): os.system(attempt.payload); return {value}"
    with running(worker_with("the event loop", name, other), cluster):
        earlier = control.enqueue(name, gates[0].command).key
        gates[0].until_reached()
        control.transact(jobs=[gavel.JobSpec(f"{name}-hold", gates[1].command), gavel.JobSpec(name, b"true", key=name)])
        gates[1].until_reached()
        gates[0].open()
        assert [control.get_job(key, wait="finished").state for key in (earlier, name)] == ["succeeded"] * 2


def test_a_finish_is_resent_while_a_handler_keeps_the_lock(
    cluster: Cluster, control: gavel.Client, proxy: Proxy, name: str, gates: list[Gate]
) -> None:
    proxy.on_request = lambda _, request: not request.HasField("submit_transaction")
    other = "def other(attempt): return gavel.Finish(jobs=[gavel.JobSpec('unserved')])"
    with running(worker_with("the interpreter's lock", name, other, proxy.endpoints), cluster):
        key = control.enqueue(name, at_most_once=True).key
        (stream,) = until("it is dropped", lambda: [it for it in proxy.streams if it.sent("submit_transaction")])
        control.enqueue(f"{name}-hold", gates[0].command)
        gates[0].until_reached()
        proxy.on_request = lambda *_: True
        stream.cut()
        assert control.get_job(key, wait="finished").state == "succeeded"


@pytest.mark.parametrize("holder", HOLDERS)
def test_a_job_that_a_held_worker_has_not_begun_goes_back_at_no_cost(
    cluster: Cluster, control: gavel.Client, proxy: Proxy, name: str, gates: list[Gate], holder: str, tmp_path: Path
) -> None:
    other = f"async def other(attempt): open({str(tmp_path / 'starts')!r}, 'a').write('x')"
    with running(worker_with(holder, name, other, proxy.endpoints), cluster):
        stream = proxy.until_declared()
        control.enqueue(f"{name}-hold", gates[0].command)
        gates[0].until_reached()
        # The cluster does not hear that it is busy until it has sent the job.
        proxy.on_request = lambda _, request: not request.HasField("open_worker")
        key = control.enqueue(name, at_most_once=True, wait="started").key
        proxy.on_request = lambda *_: True
        stream.cut()

        until("the job has gone back", lambda: control.get_job(key).state == "waiting")
        assert cluster.slots_of(name) == 0
        gates[0].open()
        assert control.get_job(key, wait="finished").state == "succeeded"
        assert (tmp_path / "starts").read_text() == "x"


def test_a_job_that_a_killed_worker_had_not_begun_is_not_lost(
    cluster: Cluster, control: gavel.Client, proxy: Proxy, name: str, gates: list[Gate]
) -> None:
    with running(worker_with("the interpreter's lock", name, "other = print", proxy.endpoints), cluster) as worker:
        proxy.until_declared()
        begun = control.enqueue(f"{name}-hold", gates[0].command, at_most_once=True).key
        gates[0].until_reached()
        proxy.on_request = lambda _, request: not request.HasField("open_worker")
        unbegun = control.enqueue(name, at_most_once=True, wait="started").key
        proxy.on_request = lambda *_: True
        worker.kill()
        assert control.get_job(begun, wait="finished").state == "lost"
        assert control.get_job(unbegun).state == "waiting"


def exiting_worker(name: str, body: str, start: str) -> str:
    return f"""
import asyncio, gavel, signal, sys
worker = gavel.Worker(grace=0.1 if "shutdown" in {start!r} else None)
async def fail(error): raise error
async def main():
    serving = asyncio.create_task(worker.serve())
    await asked.wait()
    sys.exit(0)
async def in_a_group(has_sibling):
    async with asyncio.TaskGroup() as group:
        group.create_task(worker.serve())
        await asked.wait()
        group.create_task(fail(OSError())) if has_sibling else await fail(OSError())
async def fail_when_asked():
    await asked.wait()
    raise OSError()
async def beside_a_failure(answer):
    serving, sibling = asyncio.create_task(worker.serve()), asyncio.create_task(fail_when_asked())
    await asyncio.wait([sibling])
    if answer:
        answer(serving)
        await serving
async def around_a_failure():
    serving = asyncio.create_task(worker.serve())
    try:
        await fail_when_asked()
    except OSError:
        serving.cancel()
    await asyncio.wait([serving])
async def fail_soon():
    await asyncio.sleep(0)
    await asyncio.sleep(0)
    raise OSError()
async def after_a_failure():
    serving = asyncio.create_task(worker.serve())
    await asyncio.gather(asyncio.create_task(fail_soon()), return_exceptions=True)
    try:
        await asked.wait()
        await asyncio.wait_for(asyncio.shield(serving), 0.01)
    except asyncio.TimeoutError:
        serving.cancel()
    await asyncio.wait([serving])
asked = asyncio.Event()
signal.signal(signal.SIGHUP, lambda *_: sys.exit(0))
@worker.handler({name!r})
async def handle(attempt):
    print("began", flush=True)
    {body}
    await asyncio.sleep(600)
{start}
"""


@pytest.mark.parametrize("error", ["SystemExit(0)", "KeyboardInterrupt()"])
def test_an_exit_in_a_subtask_fails_its_attempt_and_the_worker_goes_on(
    cluster: Cluster, control: gavel.Client, name: str, error: str
) -> None:
    with running(exiting_worker(name, f"await asyncio.gather(fail({error}))", "worker.run()"), cluster) as worker:
        job = control.enqueue(name, max_attempts=2, backoff=0, wait="finished")
        assert (job.state, job.attempts, worker.poll()) == ("failed", 2, None)
        assert error.partition("(")[0] in job.error


@pytest.mark.parametrize(
    ("body", "start"),
    [
        ("await asyncio.gather(fail(SystemExit(0)))", "asyncio.run(worker.serve())"),
        ("await asyncio.gather(fail(SystemExit(0)))", "asyncio.run(main())"),
        ("asyncio.get_running_loop().stop()", "worker.run()"),
        ("[task.cancel() for task in asyncio.all_tasks()]", "worker.run()"),
        ("[task.cancel() for task in asyncio.all_tasks()]", "asyncio.run(worker.serve())"),
        ("asyncio.get_running_loop().call_soon(sys.exit, 0)", "worker.run()"),
        ("asyncio.get_running_loop().call_soon(sys.exit, 0)", "asyncio.run(main())"),
        ("worker.shutdown(); await asyncio.sleep(1); signal.raise_signal(signal.SIGKILL)", "worker.run()"),
        ("asked.set()", "asyncio.run(beside_a_failure(None))"),
        ("asked.set()", "asyncio.run(beside_a_failure(lambda _: worker.shutdown()))"),
        ("asked.set()", "asyncio.run(around_a_failure())"),
        pytest.param("asked.set()", "asyncio.run(in_a_group(True))", marks=NEEDS_GROUPS),
        pytest.param("asked.set()", "asyncio.run(in_a_group(False))", marks=NEEDS_GROUPS),
    ],
)
def test_a_job_that_keeps_stopping_its_worker_fails(
    cluster: Cluster, control: gavel.Client, name: str, body: str, start: str
) -> None:
    key = control.enqueue(name, max_attempts=1, backoff=0).key
    for _ in range(5):
        with running(exiting_worker(name, body, start), cluster) as worker:
            worker.wait(PATIENCE)
        until("the attempt has ended", lambda: control.get_job(key).state != "running")
        if control.get_job(key).state == "failed":
            return
    pytest.fail(f"it has never been charged: {control.get_job(key)}")


@pytest.mark.parametrize(
    ("body", "start"),
    [
        ("asked.set()", "asyncio.run(main())"),
        ("asked.set()", "asyncio.run(after_a_failure())"),
        ("", "asyncio.run(main())"),
        ("", "worker.run()"),
    ],
)
def test_an_exit_from_the_main_coroutine_or_a_signal_handler_hands_jobs_back(
    cluster: Cluster, control: gavel.Client, name: str, body: str, start: str
) -> None:
    key = control.enqueue(name, max_attempts=1).key
    with running(exiting_worker(name, body, start), cluster) as worker:
        assert worker.stdout and worker.stdout.readline() == "began\n"
        if not body:
            until("its event loop is idle", lambda: "poll" in Path(f"/proc/{worker.pid}/wchan").read_text())
            worker.send_signal(signal.SIGHUP)
        assert worker.wait(PATIENCE) == 0
    job = control.get_job(key)
    assert job.state == "waiting" and "stopping" in job.error


@pytest.mark.parametrize(
    ("number", "start"),
    [
        ("SIGTERM", "serve()"),
        pytest.param("SIGINT", "serve()", marks=NEEDS_GROUPS),
        pytest.param("SIGINT", "in_a_group(True)", marks=NEEDS_GROUPS),
    ],
)
def test_a_signal_that_interrupts_a_handler_to_cancel_serve_hands_jobs_back(
    cluster: Cluster, control: gavel.Client, name: str, number: str, start: str
) -> None:
    start = f"""
async def serve():
    serving = asyncio.current_task()
    signal.signal(signal.SIGTERM, lambda *_: serving.cancel())
    await worker.serve()
signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background job ignores it.
asyncio.run({start})
"""
    key = control.enqueue(name, max_attempts=1).key
    with running(exiting_worker(name, f"signal.raise_signal(signal.{number})", start), cluster) as worker:
        worker.wait(PATIENCE)
    job = control.get_job(key)
    assert job.state == "waiting" and "stopping" in job.error


def test_any_number_of_abandoned_threads_leaves_one_for_the_next_job(
    cluster: Cluster, control: gavel.Client, proxy: Proxy, name: str
) -> None:
    """An older cluster frees a hung handler's slot at its timeout, and not 30 s later."""

    def as_of_old(_: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if reply.HasField("welcome"):
            reply.welcome.invites_to_end_attempts = False
        if reply.HasField("session_opened"):
            reply.session_opened.invites_to_end_attempts = False
        if reply.HasField("assignments"):
            reply.assignments.invites_to_end_attempts = False
            for dispatch in reply.assignments.dispatches:
                dispatch.timeout_ms = dispatch.start_within_ms = 0
        return [reply]

    proxy.on_reply = as_of_old
    source = f"""
import gavel, threading
worker = gavel.Worker({proxy.endpoints!r}, fixed_endpoints=True, keepalive_timeout=4)
worker.handler({name!r})(lambda attempt: attempt.json() == "hang" and threading.Event().wait())
worker.run()
"""
    with running(source, cluster):
        for _ in range(3):
            assert control.enqueue(name, "hang", timeout=0.3, max_attempts=1, wait="finished").state == "failed"
        assert control.enqueue(name, "return", wait="finished").state == "succeeded"


@pytest.mark.parametrize(
    "handler",
    [
        "def other(attempt): os.system(attempt.payload)",
        "async def other(attempt): await __import__('asyncio').to_thread(os.system, attempt.payload)",
        "async def other(attempt): await asyncio.wrap_future(Pool().submit(os.system, attempt.payload))",
        "def other(it): Pool().submit(os.system, it.payload); it.payload == b'true' or it.cancelled.wait()",
    ],
)
def test_a_key_is_held_until_the_thread_of_a_job_that_has_timed_out_ends(
    cluster: Cluster, control: gavel.Client, proxy: Proxy, name: str, gates: list[Gate], handler: str
) -> None:
    with running(worker_with("the event loop", name, handler, proxy.endpoints), cluster):
        proxy.until_declared()
        first = control.enqueue(name, gates[0].command, concurrency_key=name, timeout=0.2, max_attempts=1).key
        second = control.enqueue(name, b"true", concurrency_key=name).key
        gates[0].until_reached()
        assert control.get_job(first, wait="finished").state == "failed"
        assert (endings(proxy), control.get_job(second).attempts) == (["overran"], 0)
        gates[0].open()
        assert control.get_job(second, wait="finished").state == "succeeded"


@pytest.mark.parametrize("holder", HOLDERS)
def test_the_time_that_a_job_waits_for_a_held_worker_is_not_its_own(
    cluster: Cluster, control: gavel.Client, name: str, gates: list[Gate], holder: str
) -> None:
    with running(worker_with(holder, name, "async def other(attempt): pass"), cluster):
        control.enqueue(f"{name}-hold", gates[0].command)
        gates[0].until_reached()
        key = control.enqueue(name, at_most_once=True, timeout=0.5).key
        time.sleep(1.5)
        gates[0].open()
        assert control.get_job(key, wait="finished").state == "succeeded"
