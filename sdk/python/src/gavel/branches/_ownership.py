"""A try owns the connections that it joins, and anything else that uses one is refused.

A function that fails can leave tasks and threads running, as `asyncio.gather` does. Their SQL would land in whichever
transaction the connection has next. So each inherits the scope that started it, and a connection asks whose call it is.
"""

import contextlib
import contextvars
import dataclasses
import functools
import inspect
import threading
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from ..errors import Invalid

_FENCE = "_gavel_fence"
_LEFT_BEHIND = (
    "this task or thread has outlived the transaction's function that started it, so it may not use what that joined; "
    "have the function wait for it, as a TaskGroup does"
)
_FOREIGN = (
    "this connection is joined to a transaction whose function did not start this task or thread; "
    "use another connection, or run this in a copy of the function's context"
)


@dataclasses.dataclass
class Setup:
    """How a connection was at its first join in a `run_transaction`. A rollback can silently undo that."""

    options: dict[str, object] | None = None
    isolation: int | None = None


class Scope:
    """A try, or the call of its function. All the tries of one `run_transaction` share their `fences`."""

    def __init__(self, fences: "dict[Fence, Setup]") -> None:
        self.fences = fences
        self.outer = _current.get()
        self.is_over = False
        self.calls_under_way: list[None] = []
        """On the connections that it holds. It is a count that threads can share."""

    def end(self) -> None:
        self.is_over, self.outer = True, None

    def is_current(self) -> bool:
        return _current.get() is self


_current: contextvars.ContextVar[Scope | None] = contextvars.ContextVar("gavel_scope", default=None)


@contextlib.contextmanager
def within(scope: Scope | None) -> Iterator[None]:
    outer = _current.get()
    _current.set(scope)
    try:
        yield
    finally:
        _current.set(outer)  # Not by token: a coroutine that is collected is closed in another context.


class Fence:
    """Stands before a connection or a session for the rest of its life, since a task can outlast every try."""

    def __init__(self) -> None:
        self.holder: Scope | None = None

    @staticmethod
    def around(target: object, methods: tuple[str, ...] = (), *, are_inner: bool = False) -> "Fence":
        """Inner methods are called only by the target itself, so they need not keep it from being dropped."""
        fence: Fence | None = vars(target).get(_FENCE)
        if fence is None:
            fence = vars(target)[_FENCE] = Fence()
            for name in filter(functools.partial(hasattr, target), methods):
                vars(target)[name] = fence._checking(getattr(target, name), are_inner)
        return fence

    @property
    def setup(self) -> Setup:
        assert self.holder
        return self.holder.fences[self]

    def check(self) -> None:
        scope = _current.get()
        while scope is not self.holder:
            if scope is None:
                raise Invalid("invalid", _FOREIGN)
            if scope.is_over and self in scope.fences:
                raise Invalid("invalid", _LEFT_BEHIND)
            scope = scope.outer

    def _checking(self, method: Callable[..., object], is_inner: bool) -> Callable[..., object]:
        find: Any = weakref.WeakMethod(method) if is_inner and inspect.ismethod(method) else lambda: method

        def checked(*arguments: object, **options: object) -> object:
            holder = self.holder
            calls = holder.calls_under_way if holder else []
            calls.append(None)
            try:
                self.check()
                return find()(*arguments, **options)
            finally:
                calls.pop()

        return checked


@functools.cache
def follow_threads() -> None:
    """A task inherits its starter's context, and a thread does not. So they are wrapped, as tracing libraries do."""
    start = threading.Thread.start
    submit: Callable[..., object] = ThreadPoolExecutor.submit

    @functools.wraps(start)
    def start_in_scope(thread: threading.Thread) -> None:
        if scope := _current.get():
            vars(thread)["run"] = functools.partial(_call_within, scope, thread.run)
        start(thread)

    @functools.wraps(submit)
    def submit_in_scope(pool: ThreadPoolExecutor, work: Any, /, *arguments: object, **options: object) -> object:
        if not (scope := _current.get()):
            return submit(pool, work, *arguments, **options)
        with within(None):  # A thread that the pool starts for this will do others' work too.
            return submit(pool, _call_within, scope, work, *arguments, **options)

    threading.Thread.start = start_in_scope  # type: ignore[method-assign, assignment]
    ThreadPoolExecutor.submit = submit_in_scope  # type: ignore[method-assign, assignment]


def _call_within(scope: Scope, work: Callable[..., object], /, *arguments: object, **options: object) -> object:
    with within(scope):
        return work(*arguments, **options)


@functools.cache
def follow_entities(instance_state: Any) -> None:
    """Tries share a session's objects, and SQLAlchemy has no event for a change to any attribute of any of them."""
    note_change = instance_state._modified_event

    @functools.wraps(note_change)
    def check_and_note(state: Any, *arguments: object, **options: object) -> None:
        if (session := state.session) is not None and (fence := vars(session).get(_FENCE)):
            fence.check()
        note_change(state, *arguments, **options)

    instance_state._modified_event = check_and_note
