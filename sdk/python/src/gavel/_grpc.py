"""Whether gRPC can run in this process.

gRPC's asyncio state does not survive a fork, whoever started it, and gRPC does not say whether it has been started.
So the SDK imports it only to use it, and a forked child that may have inherited the module keeps away from it.
"""

import contextlib
import os
import sys
from collections.abc import Iterator
from pathlib import Path

_FORK_SUPPORT = "GRPC_ENABLE_FORK_SUPPORT"
_PF_FORKNOEXEC = 0x40
"""Linux's flag for a process that has been forked, and has not called exec since."""

_is_inherited: dict[int, bool] = {}
"""By process id. Each is judged at the first chance, since the program may import gRPC later for itself."""
_has_started = False


def green_threads() -> str | None:
    """The library that has patched the standard one, if any. Neither gRPC nor the SDK's thread works then."""
    if (monkey := sys.modules.get("gevent.monkey")) and monkey.is_anything_patched():
        return "gevent"
    if (patcher := sys.modules.get("eventlet.patcher")) and patcher.already_patched:
        return "eventlet"
    return None


def can_run() -> bool:
    return not _judge_inheritance() and not green_threads()


def load() -> None:
    """Imports gRPC on the caller's thread, so that the time is not taken for a gateway's silence."""
    import grpc  # noqa: F401


@contextlib.contextmanager
def starting() -> Iterator[None]:
    """Surrounds the making of a channel. If that is what starts gRPC in this process, its fork handlers stay off.

    They start threads in every forked child, and now and then abort one whose parent had a stream open.
    """
    global _has_started
    if _has_started or _FORK_SUPPORT in os.environ:
        yield
        return
    _has_started = True
    os.environ[_FORK_SUPPORT] = "0"
    try:
        yield
    finally:
        os.environ.pop(_FORK_SUPPORT, None)


def _judge_inheritance() -> bool:
    # The hook below is not enough: a server that forks in C, as uWSGI does, runs none.
    return _is_inherited.setdefault(os.getpid(), "grpc" in sys.modules)


def _was_forked() -> bool:
    try:
        flags = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[6])
    except OSError:
        return False
    return bool(flags & _PF_FORKNOEXEC)


def _after_fork() -> None:
    _is_inherited.clear()  # An ancestor that has exited may have had this process's id.
    _judge_inheritance()


_is_inherited[os.getpid()] = "grpc" in sys.modules and _was_forked()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)
