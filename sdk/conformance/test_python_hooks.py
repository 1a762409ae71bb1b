"""Hooks around a Python worker's attempts, and testing a handler with no cluster."""

import contextlib
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

import pytest

import gavel
from rig import PATIENCE, Cluster

Run = Callable[..., gavel.Job]


@pytest.fixture
def run(cluster: Cluster, control: gavel.Client, name: str) -> Run:
    def run_job(handler: Callable[[gavel.Attempt], object], *hooks: Any) -> gavel.Job:
        worker = gavel.Worker(cluster.endpoints)
        worker.handler(name)(handler)
        for hook in hooks:
            worker.around(hook)
        thread = threading.Thread(target=worker.run, daemon=True)
        thread.start()
        job = control.enqueue(name, key=f"{name}-{gavel.new_key()}", max_attempts=1, wait="finished")
        worker.shutdown()
        thread.join(PATIENCE)
        return job

    return run_job


def as_kind(kind: str, body: Callable[[], object]) -> Callable[[gavel.Attempt], object]:
    async def coroutine(_: gavel.Attempt) -> object:
        return body()

    return coroutine if kind == "async def" else lambda _: body()


@pytest.mark.parametrize("kind", ["def", "async def"])
def test_hooks_nest_on_the_handlers_thread_and_suppress_nothing(run: Run, kind: str) -> None:
    steps: list[tuple[str, int]] = []

    def note(step: str) -> None:
        steps.append((step, threading.get_ident()))

    def hook(label: str) -> Any:
        @contextlib.contextmanager
        def swallow(_: gavel.Attempt) -> Iterator[None]:
            note(f"{label} begins")
            try:
                yield
            except OSError:
                note(f"{label} sees it")

        return swallow

    def fail() -> None:
        note("handler")
        raise OSError("connection lost")

    job = run(as_kind(kind, fail), hook("outer"), hook("inner"))
    assert job.state == "failed" and "connection lost" in job.error
    assert [step for step, _ in steps] == ["outer begins", "inner begins", "handler", "inner sees it", "outer sees it"]
    assert len({thread for _, thread in steps}) == 1


@pytest.mark.parametrize("kind", ["def", "async def"])
def test_a_hook_that_raises_as_it_ends_fails_the_attempt(run: Run, kind: str) -> None:
    @contextlib.contextmanager
    def commit(_: gavel.Attempt) -> Iterator[None]:
        yield
        raise OSError("commit failed")

    job = run(as_kind(kind, lambda: "done"), commit)
    assert job.state == "failed" and "commit failed" in job.error


def test_only_a_coroutine_takes_an_asynchronous_hook(run: Run) -> None:
    steps: list[str] = []

    @contextlib.asynccontextmanager
    async def hook(attempt: gavel.Attempt) -> AsyncIterator[None]:
        steps.append(attempt.key)
        yield
        steps.append("after")

    job = run(as_kind("async def", lambda: steps.append("handler")), hook)
    assert (job.state, steps) == ("succeeded", [job.key, "handler", "after"])
    assert "plain context manager" in run(as_kind("def", lambda: None), hook).error


def test_a_hook_that_lacks_its_decorator_is_refused_before_it_can_fail_every_job() -> None:
    def generator(_: gavel.Attempt) -> Iterator[None]:
        yield

    async def asynchronous_generator(_: gavel.Attempt) -> AsyncIterator[None]:
        yield

    async def coroutine(_: gavel.Attempt) -> None: ...

    hooks: list[Any] = [generator, asynchronous_generator, coroutine]
    for hook in hooks:
        with pytest.raises(TypeError, match="contextmanager"):
            gavel.Worker().around(hook)


def test_what_a_handler_returns_can_be_compared() -> None:
    def ship(attempt: gavel.Attempt) -> gavel.Finish:
        return gavel.Finish(gavel.Part("stock", attempt.json()), result="shipped")

    finish = ship(gavel.Attempt("key", "parcels", b"3"))
    assert finish == gavel.Finish(gavel.Part("stock", 3), result="shipped")
    assert finish != gavel.Finish(gavel.Part("stock", 4), result="shipped") and "shipped" in repr(finish)
