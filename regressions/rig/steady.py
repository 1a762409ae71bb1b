"""A load whose requests are evenly spaced, so that the leader makes as many entries as it ever does."""

import asyncio
import contextlib
import itertools
import multiprocessing
import time
import uuid
from collections.abc import Iterator

from .checks import now
from .cluster import Node


@contextlib.contextmanager
def steady_jobs(node: Node, per_second: int) -> Iterator[None]:
    """Submits small jobs there, from a process of its own, until the block ends."""
    process = multiprocessing.Process(target=lambda: asyncio.run(_submit(node, per_second)), daemon=True)
    process.start()
    try:
        yield
    finally:
        process.kill()


async def _submit(node: Node, per_second: int) -> None:
    stream, prefix, began = await node.stream(), uuid.uuid4().hex[:8], now()
    for number in itertools.count(2):
        if stream.ended:
            stream = await node.stream()
        stream.tell({"submit_job": {"job": {"key": f"{prefix}-{number}", "queue": "unserved"}}}, number)
        await asyncio.sleep(0)
        _sleep_until(began + number / per_second)


def _sleep_until(moment: float) -> None:
    """The event loop's timers are too coarse."""
    time.sleep(max(0, moment - now()))
