import time
from collections.abc import Callable
from typing import TypeVar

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
