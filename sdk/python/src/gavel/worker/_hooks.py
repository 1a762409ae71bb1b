"""Enters a worker's hooks around an attempt. One may add a failure, but none can suppress the handler's."""

import contextlib
import functools
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import AbstractAsyncContextManager, AbstractContextManager
from typing import Any

from .attempt import Attempt, Hook


@contextlib.contextmanager
def on_a_thread(hooks: Sequence[Hook], attempt: Attempt) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for hook in hooks:
            if not isinstance(manager := hook(attempt), AbstractContextManager):
                raise TypeError(f"a plain function's hook must return a plain context manager, not {manager!r}")
            manager.__enter__()
            stack.push(functools.partial(_exit, manager))
        yield


@contextlib.asynccontextmanager
async def in_a_task(hooks: Sequence[Hook], attempt: Attempt) -> AsyncIterator[None]:
    async with contextlib.AsyncExitStack() as stack:
        for hook in hooks:
            if isinstance(manager := hook(attempt), AbstractAsyncContextManager):
                await manager.__aenter__()
                stack.push_async_exit(functools.partial(_exit_async, manager))
            elif isinstance(manager, AbstractContextManager):
                manager.__enter__()
                stack.push(functools.partial(_exit, manager))
            else:
                raise TypeError(f"a hook must return a context manager, not {manager!r}")
        yield


def _exit(manager: AbstractContextManager[object], *raised: Any) -> None:
    manager.__exit__(*raised)


async def _exit_async(manager: AbstractAsyncContextManager[object], *raised: Any) -> None:
    await manager.__aexit__(*raised)
