"""A Python worker that stops hands its jobs back, however its program ends and however busy it is."""

import signal

import pytest

import gavel
from rig import PATIENCE, Cluster, until
from test_python import running

HANDLERS = {
    "raises": "await asyncio.sleep(600)",
    "swallows": "with contextlib.suppress(asyncio.CancelledError): await asyncio.sleep(600)",
}
ENDS = {"returns": "pass", "cancels and returns": "serving.cancel(); await asyncio.sleep(0)"}


@pytest.mark.parametrize("handler", HANDLERS)
@pytest.mark.parametrize("end", ENDS)
def test_the_end_of_asyncio_run_hands_jobs_back(
    cluster: Cluster, control: gavel.Client, name: str, handler: str, end: str
) -> None:
    source = f"""
import asyncio, contextlib, gavel
worker, began = gavel.Worker(), asyncio.Event()
@worker.handler({name!r})
async def work(attempt):
    began.set()
    {HANDLERS[handler]}
async def main():
    serving = asyncio.create_task(worker.serve())
    await began.wait()
    {ENDS[end]}
asyncio.run(main())
"""
    key = control.enqueue(name, max_attempts=1).key
    with running(source, cluster) as worker:
        assert worker.wait(PATIENCE) == 0
    job = control.get_job(key)
    assert (job.state, job.attempts) == ("waiting", 1), job.error


def busy_worker(name: str, kind: str, grace: float | None) -> str:
    """The shell says when it has begun, since the handler could not without letting go of the interpreter's lock."""
    return f"""
import ctypes, gavel
worker = gavel.Worker(name={name!r}, slots=2, grace={grace})
@worker.handler({name!r})
{kind} block(attempt):
    ctypes.PyDLL(None).system(b"echo began; exec setpriv --pdeathsig KILL sleep 600")
worker.run()
"""


@pytest.mark.parametrize("kind", ["def", "async def"])
def test_a_worker_that_runs_no_python_obeys_its_signals_and_its_grace(
    cluster: Cluster, control: gavel.Client, name: str, kind: str
) -> None:
    key = control.enqueue(name, max_attempts=1).key
    with running(busy_worker(name, kind, 0.1), cluster) as worker:
        assert worker.stdout and worker.stdout.readline() == "began\n"
        worker.terminate()
        until("the job is handed back", lambda: control.get_job(key).state == "waiting")
        until("the worker has left", lambda: name not in cluster.workers())
        worker.terminate()
        assert worker.wait(PATIENCE) == -signal.SIGKILL


def test_a_second_signal_hands_back_the_jobs_of_such_a_worker(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    key = control.enqueue(name, max_attempts=1).key
    with running(busy_worker(name, "def", None), cluster) as worker:
        assert worker.stdout and worker.stdout.readline() == "began\n"
        worker.terminate()
        until("it asks for no more jobs", lambda: cluster.slots_of(name) == 0)
        worker.terminate()
        assert worker.wait(PATIENCE) == -signal.SIGKILL
    until("the job is handed back", lambda: control.get_job(key).state == "waiting")


def test_a_signal_that_comes_twice_at_once_lets_jobs_finish(cluster: Cluster, control: gavel.Client, name: str) -> None:
    source = f"""
import asyncio, signal, gavel
worker = gavel.Worker()
@worker.handler({name!r})
async def work(attempt):
    both = [signal.SIGTERM, signal.SIGINT]
    signal.pthread_sigmask(signal.SIG_BLOCK, both)
    for number in both:
        signal.raise_signal(number)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, both)
    await asyncio.sleep(1)
worker.run()
"""
    key = control.enqueue(name, at_most_once=True).key
    with running(source, cluster) as worker:
        assert worker.wait(PATIENCE) == 0
    assert control.get_job(key).state == "succeeded"
