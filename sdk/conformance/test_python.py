"""What only the Python SDK has: threads, event loops, signals and forks."""

import asyncio
import gc
import os
import pickle
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator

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
    argv = [sys.executable, "-c", source]
    return subprocess.Popen(argv, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def test_a_coroutine_that_blocks_its_loop_keeps_the_lease(serve: Serve, control: gavel.Client, name: str) -> None:
    async def block(attempt: gavel.Attempt) -> bytes:
        time.sleep(1.25 * LEASE)
        return attempt.payload

    serve(block)
    job = control.enqueue(name, b"\xff", wait="finished")
    assert (job.attempts, job.result) == (1, b"\xff")


def test_no_exception_or_result_leaves_a_job_running(serve: Serve, control: gavel.Client, name: str) -> None:
    errors = {"StopIteration": StopIteration(), "Cancelled": asyncio.CancelledError(), "?": OSError("\udcff")}

    def misbehave(attempt: gavel.Attempt) -> object:
        if attempt.json() in errors:
            raise errors[attempt.json()]
        return object()

    serve(misbehave)
    for words in *errors, "neither bytes nor JSON":
        job = control.enqueue(name, words, max_attempts=1, wait="finished")
        assert job.state == "failed" and words in job.error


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
        control.enqueue(name, wait="started")
        worker.send_signal(signal.SIGINT)
        with pytest.raises(subprocess.TimeoutExpired):
            worker.wait(0.5)
        worker.send_signal(signal.SIGINT)
        assert worker.wait() == -signal.SIGINT


def test_a_fork_is_fine_before_the_first_call_and_explained_after(cluster: Cluster, name: str) -> None:
    source = f"""
import gavel, os
client = gavel.Client()
for _ in range(2):
    if os.fork():
        os._exit(os.wait()[1])
    try:
        print(client.enqueue({name!r}).state, flush=True)
    except RuntimeError as error:
        print(error, flush=True)
        os._exit(0)
"""
    printed = program(source, cluster).communicate(timeout=PATIENCE)[0]
    assert printed.startswith("waiting\n") and "does not survive a fork" in printed


def test_a_client_that_is_dropped_hangs_up(proxy: Proxy, name: str) -> None:
    gavel.Client(proxy.endpoints, fixed_endpoints=True).enqueue(name)
    until("it has hung up", lambda: gc.collect() >= 0 and all(stream.is_cut for stream in proxy.streams))


def test_equal_payloads_are_the_same_request(control: gavel.Client, name: str) -> None:
    control.enqueue(name, {"a": 1, "b": 2}, key=name)
    assert control.enqueue(name, {"b": 2, "a": 1}, key=name).duplicate
    with pytest.raises(gavel.KeyReused) as caught:
        control.enqueue(name, {"a": 1}, key=name)
    assert pickle.loads(pickle.dumps(caught.value)).key == name
