"""Looks through what a handler has returned for signs that its work is not done."""

import asyncio
import concurrent.futures
import contextlib
import dataclasses
import functools
import gc
import inspect
import multiprocessing.pool
import multiprocessing.process
import subprocess
import threading
import types
import weakref
from collections import deque
from collections.abc import Awaitable, Iterable, Iterator, MappingView
from typing import Any

from ..model import JobSpec, Part, TransactionSpec
from .attempt import Attempt, Finish, Handler, PermanentFailure, Snooze

_MOST_LAZY_ITEMS = 1_000_000
"""An iterator that has not ended by then is taken to be endless."""

_MOST_HIDING_PLACES = 10_000
"""How many objects within a library's are searched, the nearest first."""

_SCALARS = {type(None), bool, int, float, str, bytes}
_SIGNALS = Finish, Snooze, PermanentFailure
_FUTURES = asyncio.Future, concurrent.futures.Future
_FUNCTIONS = types.FunctionType, types.MethodType, types.BuiltinFunctionType, functools.partial
_POOLS_RESULTS = multiprocessing.pool.IMapIterator, multiprocessing.pool.IMapUnorderedIterator
_LAZY = types.GeneratorType, map, filter, zip, enumerate, *_POOLS_RESULTS
_QUERIES = {("sqlalchemy", "UpdateBase"), ("sqlalchemy", "TextClause"), ("peewee", "_WriteQuery")}
"""By package and base class, the statements that write only when they are executed."""
_END = object()
_NO_HIDING_PLACES = (
    type,
    types.ModuleType,
    types.FrameType,
    types.CoroutineType,
    asyncio.Future,
    asyncio.AbstractEventLoop,
)
"""These lead to the whole program, or to work that is being done."""

Signs = list[tuple["weakref.ref[Any]", str]]
"""Each comes with its description."""


class Suspects:
    """Signs deep within a result, which may be another job's. Only one that this thread lets go of is the result's:
    meanwhile another thread may take one from a queue that they share, and do the work.
    """

    def __init__(self, signs: Signs) -> None:
        thread, dropped = threading.get_ident(), []

        def note(sign: str, _: object) -> None:
            if threading.get_ident() == thread:
                dropped.append(sign)

        found = [(reference(), sign) for reference, sign in signs]
        self.watched = [weakref.ref(it, functools.partial(note, sign)) for it, sign in found if it is not None]
        del found
        dropped.clear()  # The result is still held, so these were not its own.
        self.dropped: list[str] = dropped


_NO_SUSPECTS = Suspects([])


def check_work_is_done(result: object, handler: Handler | None, attempt: Attempt, *, is_awaited: bool) -> Suspects:
    """Raises `PermanentFailure` if the result is, or holds, work that has not been done.

    Nothing shows whether a lazy iterator is work, as `map(send, users)` is, or data, as `Path.glob` is. So it is run.
    A result that `is_awaited` has been awaited and gave itself, as the rows of some ORMs do.
    """
    if type(result) in _SCALARS:
        return _NO_SUSPECTS

    seen: dict[int, object] = {}
    unopened: list[object] = []
    # Each with whether the handler put its items there. If not, they are some library's object's own attributes.
    stack: list[tuple[Iterator[object], bool]] = [(iter([result]), True)]
    while stack:
        items, is_direct = stack[-1]
        value = next(items, _END)
        if value is _END:
            stack.pop()
            continue
        if type(value) in _SCALARS or id(value) in seen:
            continue

        sign = _certain_sign(value, handler, attempt)
        if is_direct and not sign and not (is_awaited and value is result):
            sign = _likely_sign(value)
        if sign:
            verb = "is" if value is result else "holds"
            raise PermanentFailure(f"the handler's work is not done: its result {verb} {sign}")

        if (members := _members(value)) is not None:
            stack.append((iter(members), is_direct))
        elif is_direct:
            stack.append(_contents(value, attempt))
        else:
            unopened.append(value)
            continue
        seen[id(value)] = value
    return Suspects(_search(unopened, handler, attempt))


def check_none_is_dropped(suspects: Suspects) -> None:
    """For when the result has been let go of. Work that has gone with it was nobody else's, and will never be done."""
    if suspects.watched and not suspects.dropped:
        gc.collect()
    if suspects.dropped:
        raise PermanentFailure(f"the handler's work is not done: its result holds {suspects.dropped[0]}")


def _search(roots: list[object], handler: Handler | None, attempt: Attempt) -> Signs:
    signs: Signs = []
    found = {id(root): root for root in roots}
    unvisited = deque(found.values())
    while unvisited:
        value: Any = unvisited.popleft()
        if sign := _certain_sign(value, handler, attempt):
            if type(value) is not types.CoroutineType or inspect.getcoroutinestate(value) == inspect.CORO_CREATED:
                signs.append((weakref.ref(value), sign))
        elif len(found) < _MOST_HIDING_PLACES and not issubclass(type(value), _NO_HIDING_PLACES):
            # A function's globals are the program's, but what it has closed over may be the job's.
            within = value.__closure__ or () if type(value) is types.FunctionType else gc.get_referents(value)
            new = {id(it): it for it in within if type(it) not in _SCALARS and id(it) not in found}
            found |= new
            unvisited += new.values()
    return signs


def _certain_sign(value: Any, handler: Handler | None, attempt: Attempt) -> str | None:
    # Tests go by `type`, since `isinstance` would run the code of a lazy proxy.
    kind = type(value)
    if issubclass(kind, _SIGNALS):
        return f"a {kind.__name__}, which counts only by itself; look for a stray comma"
    if kind is types.CoroutineType and value.cr_frame is not None:
        return f"a call of {value.__qualname__} that was not awaited"
    if kind is types.GeneratorType and _is_unrun_handler(value.gi_frame, handler, attempt):
        return "a generator, whose body was not run; use return, not yield"
    return None


def _likely_sign(value: Any) -> str | None:
    """Those that mean nothing within a library's object, which may keep a callback, a task or an old error."""
    kind = type(value)
    if issubclass(kind, BaseException):
        return f"an exception that was not raised: {value!r:.1000}"
    if issubclass(kind, type) and issubclass(value, BaseException | Finish):
        return f"the class {value.__name__}, which was not called"
    if issubclass(kind, Part | JobSpec | TransactionSpec):
        return f"a {kind.__name__}, which takes effect only in a Finish"
    if issubclass(kind, _FUNCTIONS):
        return f"a function that was not called: {value!r:.200}"
    if kind is types.AsyncGeneratorType and value.ag_frame is not None:
        return "an asynchronous generator that was not run; use return, not yield"
    if any((str(base.__module__).partition(".")[0], base.__name__) in _QUERIES for base in kind.__mro__):
        return f"a library's {kind.__name__}, which takes effect only when it is executed"
    if _is_unfinished(value):
        return f"a {kind.__name__} that has not finished its work"
    return None


def _is_unfinished(value: Any) -> bool:
    kind = type(value)
    if issubclass(kind, _FUTURES):
        return bool(value.cancelled() or not value.done())
    if issubclass(kind, threading.Thread):
        return bool(value.ident is None or value.is_alive())
    if issubclass(kind, subprocess.Popen):
        return value.poll() is None
    if issubclass(kind, asyncio.subprocess.Process):
        return value.returncode is None
    if issubclass(kind, multiprocessing.process.BaseProcess):
        return not getattr(value, "_closed", False) and value.exitcode is None
    if issubclass(kind, multiprocessing.pool.AsyncResult):
        return not (value.ready() and value.successful())
    return issubclass(kind, Awaitable) and kind is not types.CoroutineType


def _is_unrun_handler(frame: types.FrameType | None, handler: Handler | None, attempt: Attempt) -> bool:
    if frame is None or frame.f_code.co_name == "<genexpr>":
        return False
    # Behind a decorator that cannot be unwrapped, the handler shows only by having been given the attempt.
    is_handlers_code = frame.f_code is getattr(handler and inspect.unwrap(handler), "__code__", None)
    return is_handlers_code or any(value is attempt for value in frame.f_locals.values())


def _members(value: Any) -> Iterable[object] | None:
    """Those of a plain container. None for anything else."""
    kind = type(value)
    if issubclass(kind, dict):
        return [*dict.keys(value), *dict.values(value)]
    if issubclass(kind, list | tuple | set | frozenset | deque):
        try:
            return list(value)
        except Exception:  # It loads lazily, or another thread is changing it. That is no sign of undone work.
            return []
    return None


def _contents(value: Any, attempt: Attempt) -> tuple[Iterator[object], bool]:
    """What is within any other value, and whether the handler put it there."""
    kind = type(value)
    if issubclass(kind, _FUTURES):
        return iter([value.exception() or value.result()]), True
    if kind in _LAZY or kind.__module__ == "itertools":
        return _run_lazy(value, attempt), True
    if kind is types.SimpleNamespace:
        return iter([vars(value)]), True
    if issubclass(kind, type | types.ModuleType):
        return iter([]), False
    with contextlib.suppress(Exception):  # From a field that is computed, or was never set.
        if dataclasses.is_dataclass(kind):
            return iter([getattr(value, field.name) for field in dataclasses.fields(kind)]), True
    is_view = issubclass(kind, MappingView | types.MappingProxyType)
    return iter(gc.get_referents(value)), is_view


def _run_lazy(items: Iterator[object], attempt: Attempt) -> Iterator[object]:
    for count, item in enumerate(items):
        if count == _MOST_LAZY_ITEMS or attempt.cancelled.is_set():
            raise PermanentFailure("the handler's work is not done: its result has an iterator that did not end")
        yield item
    if attempt.cancelled.is_set():
        raise PermanentFailure("the handler's work is not done: its result has an iterator that was asked to stop")
