"""A Python job succeeds only if what its handler gave shows that the work is done."""

import asyncio
import builtins
import collections
import contextlib
import dataclasses
import functools
import itertools
import multiprocessing.pool
import threading
import types
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import pytest

import gavel
from rig import PATIENCE, Cluster, until
from test_python import running

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")

Run = Callable[[Callable[[], object]], gavel.Job]


@pytest.fixture(params=["def", "async def"])
def run(request: pytest.FixtureRequest, cluster: Cluster, control: gavel.Client, name: str) -> Iterator[Run]:
    """Makes a function the body of a job with two attempts. It returns the job once that has ended or is snoozed."""
    bodies: list[Callable[[], object]] = []

    def plain(_: gavel.Attempt) -> object:
        return bodies[-1]()

    async def coroutine(_: gavel.Attempt) -> object:
        return bodies[-1]()

    def run_job(body: Callable[[], object]) -> gavel.Job:
        bodies.append(body)
        key = control.enqueue(name, max_attempts=2, backoff=0).key
        return until("it rests", lambda: job if is_at_rest(job := control.get_job(key)) else None)

    worker = gavel.Worker(cluster.endpoints)
    worker.handler(name)(plain if request.param == "def" else coroutine)
    thread = threading.Thread(target=worker.run, daemon=True)
    thread.start()
    yield run_job
    worker.shutdown()
    thread.join(PATIENCE)


def is_at_rest(job: gavel.Job) -> bool:
    return job.state not in ("waiting", "running") or (job.wait_reason == "time" and not job.error)


async def work() -> str:
    return "done"


@dataclasses.dataclass
class Report:
    sent: object


class Model:
    def __init__(self, **attributes: object) -> None:
        vars(self).update(attributes)


class Mailer:
    """Its call refers back to it."""

    def __init__(self) -> None:
        self.pending = Model(call=self.send())

    async def send(self) -> None: ...


class Row:
    """As in some ORMs, awaiting it gives the row itself."""

    def __await__(self) -> Generator[None, None, "Row"]:
        yield from ()
        return self


def failed_future() -> "Future[None]":
    future: Future[None] = Future()
    future.set_exception(OSError("refused"))
    return future


def test_a_value_is_awaited_until_it_is_no_longer_awaitable(run: Run, name: str) -> None:
    async def forget_to_await(value: Callable[[], object]) -> object:
        return value()

    with ThreadPoolExecutor(1) as pool:
        for body in work, lambda: forget_to_await(work), lambda: pool.submit(work):
            assert run(body).result == b'"done"'
    finish = gavel.Finish(jobs=[gavel.JobSpec(f"{name}-next")], result="done")
    assert run(lambda: forget_to_await(lambda: forget_to_await(lambda: finish))).result == b'"done"'
    assert run(Row).state == "succeeded"


def test_a_signal_or_an_error_that_is_returned_counts_as_raised(run: Run) -> None:
    snoozed = run(lambda: gavel.Snooze(3600))
    assert (snoozed.state, snoozed.attempts) == ("waiting", 1)
    for error, attempts in (gavel.PermanentFailure("declined"), 1), (OSError("declined"), 2):
        job = run(functools.partial(lambda it: it, error))
        assert (job.state, job.attempts) == ("failed", attempts) and "declined" in job.error


UNDONE: dict[str, Callable[[], object]] = {
    "a Finish": lambda: (gavel.Finish(),),
    "a Snooze": lambda: {"then": [gavel.Snooze(1)]},
    "a PermanentFailure": lambda: Model(outcome=gavel.PermanentFailure("declined")),
    "class Snooze": lambda: gavel.Snooze,
    "work that was not awaited": lambda: [work() for _ in range(2)],
    "call of work": lambda: Report(sent=work()),
    "of work that": lambda: gavel.Finish(result=types.SimpleNamespace(sent=work())),
    "was not awaited": lambda: (work() for _ in range(2)),
    "not awaited": lambda: Model(sent={"mail": work()}),
    "Mailer.send": lambda: [Mailer()],
    "a call of Mailer": lambda: (Mailer() for _ in range(2)),
    "holds a Finish": lambda: Model(step=Model(outcome=Model(value=gavel.Finish()))),
    "not raised": lambda: [None, OSError("as from gather's return_exceptions")],
    "refused": lambda: {failed_future()},
    "a Future": lambda: [Future()],
    "a Thread": lambda: threading.Thread(target=print),
    "a function": lambda: functools.partial(print, "never"),
    "a Part": lambda: gavel.Part("shard-0", {"item": "tea", "add": 1}),
    "a JobSpec": lambda: [gavel.JobSpec("next")],
    "did not end": itertools.count,
}


def test_a_value_that_holds_undone_work_fails_its_job_for_good(run: Run) -> None:
    for words, body in UNDONE.items():
        job = run(body)
        assert (job.state, job.attempts) == ("failed", 1) and words in job.error, (words, job)


def test_a_lazy_iterator_is_run_before_its_job_succeeds(run: Run) -> None:
    sent: list[int] = []
    assert run(lambda: map(sent.append, [1, 2])).state == "succeeded"
    assert run(lambda: {"sent": (it for it in map(sent.append, [3]))}).state == "succeeded"
    assert sent == [1, 2, 3]
    assert "ZeroDivisionError" in run(lambda: (1 / it for it in [0])).error


def test_a_pools_lazy_results_are_waited_for(run: Run) -> None:
    with multiprocessing.pool.ThreadPool(1) as pool:
        assert "ValueError" in run(lambda: pool.imap(int, ["x"])).error
        assert "ValueError" in run(lambda: pool.imap_unordered(int, ["x"])).error


def test_an_asyncio_process_that_has_not_ended_fails_its_job(run: Run) -> None:
    started: list[asyncio.subprocess.Process] = []

    async def start() -> asyncio.subprocess.Process:
        started.append(await asyncio.create_subprocess_exec("cat", stdin=asyncio.subprocess.PIPE))
        return started[0]

    async def stop() -> asyncio.subprocess.Process:
        await started[0].communicate(b"\n")
        return started[0]

    assert "a Process" in run(start).error
    assert run(stop).state == "succeeded"


def test_an_iterator_that_ends_because_its_job_has_timed_out_is_no_success(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    source = f"""
import gavel, itertools
worker = gavel.Worker()
worker.handler({name!r})(lambda attempt: itertools.takewhile(lambda _: not attempt.cancelled.wait(), range(9)))
worker.run()
"""
    with running(source, cluster):
        assert control.enqueue(name, timeout=0.2, max_attempts=1, wait="finished").state == "failed"


def test_what_a_library_keeps_in_its_own_objects_fails_no_job(run: Run) -> None:
    done: Future[str] = Future()
    done.set_result("done")
    response = Model(hook=print, last_error=OSError(), closed=Future(), pool=Model(job=gavel.Finish()))
    with contextlib.closing(work()) as call:
        shared = Model(queue=Model(calls=[call]))
        assert run(lambda: Model(sender=shared)).state == "succeeded"
    for value in response, [done], collections.defaultdict(lambda: 0, a=1), [int], asyncio:
        assert run(functools.partial(lambda it: it, value)).state == "succeeded", value


def test_work_that_another_thread_does_while_a_result_is_judged_fails_no_job(run: Run) -> None:
    shared = Model(queue=Model(calls=[work()]))

    class Receipt(Model):
        def __del__(self) -> None:
            sender = threading.Thread(target=lambda: asyncio.run(vars(vars(shared)["queue"])["calls"].pop()))
            sender.start()
            sender.join()

    assert run(lambda: Receipt(sender=shared)).state == "succeeded"


@pytest.mark.skipif(not hasattr(builtins, "ExceptionGroup"), reason="it needs Python 3.11")
def test_signals_are_found_within_groups(run: Run) -> None:
    group: Any = vars(builtins)["ExceptionGroup"]

    def raising(*members: Exception) -> gavel.Job:
        def body() -> None:
            raise group("outer", [members[0], group("inner", members[1:])])

        return run(body)

    job = raising(OSError("reset"), gavel.Snooze(1), gavel.PermanentFailure("declined"))
    assert (job.state, job.attempts) == ("failed", 1) and "declined" in job.error and "reset" in job.error
    job = raising(gavel.Snooze(3600), OSError("reset"))
    assert (job.state, job.attempts) == ("failed", 2) and "reset" in job.error
    job = raising(gavel.Snooze(0), gavel.Snooze(3600))
    assert (job.state, job.attempts) == ("waiting", 1)
