"""The attempts that all the links of this process have open, by address."""

import os

_BUSY_AT = 16
"""An address is busy once this many attempts are open to it. It is dark, or slow, or this process is."""

_open: dict[str, set[object]] = {}
"""Each step on it is atomic, so links in several threads need no lock, which a fork could leave held."""

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_open.clear)


def begin(address: str, attempt: object) -> None:
    _open.setdefault(address, set()).add(attempt)


def end(address: str, attempt: object) -> None:
    _open.get(address, set()).discard(attempt)


def is_busy(address: str) -> bool:
    return len(_open.get(address, ())) >= _BUSY_AT
