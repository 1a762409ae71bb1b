import time
from collections.abc import Callable
from typing import TypeVar

import gavel

T = TypeVar("T")

PATIENCE = 30.0
"""How long anything may take that has no promised time. Generous, as the machine may be small and busy."""


def until(what: str, probe: Callable[[], T | None]) -> T:
    """Polls until the probe's answer is truthy, and returns it."""
    deadline = time.monotonic() + PATIENCE
    while not (answer := probe()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.005)
    return answer


def state_after(client: gavel.Client, key: str, seconds: float) -> str:
    """A job's state later on. A call that waited that long would need its answer just before its deadline."""
    time.sleep(seconds)
    return client.get_job(key).state
