"""Load, and workers that hold on to their jobs."""

import asyncio
import itertools
import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .checks import now


def timed_key():
    """A UUIDv7, as the SDKs make."""
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def in_parallel(work, items, threads=4):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


async def send_all(stream, requests, ids):
    """Sends requests at a pace that no gateway sheds, and does not wait for answers."""
    for count, (request, id_) in enumerate(zip(requests, ids, strict=False), 1):
        stream.tell(request, id_)
        if count % 1000 == 0:
            await asyncio.sleep(0.03)


def holding_worker(cluster, name, queue, slots=1, through=None):
    """A worker whose jobs never end. See `started`."""
    program = f'cat >/dev/null; echo "$GAVEL_JOB_KEY" >>{name}.started; exec sleep 600'
    flags = ["--queue", queue, "--slots", slots, "--", "sh", "-c", program]
    return cluster.participant("worker", name, *flags, through=through)


def started(name):
    """The keys of the jobs that a holding worker has started."""
    path = Path(f"{name}.started")
    return path.read_text().split() if path.exists() else []


class Writers:
    """A thread for each of these nodes, which submits one new job after another there until the block ends."""

    _numbers = itertools.count()

    def __init__(self, nodes, payload=0, pause_s=0.05):
        self.nodes, self.payload, self.pause_s = nodes, payload, pause_s
        self.saved, self.keys, self.has_ended = [], [], threading.Event()

    def __enter__(self):
        for node in self.nodes:
            threading.Thread(target=self._write, args=[node], daemon=True).start()
        return self

    def __exit__(self, *_):
        self.has_ended.set()

    def _write(self, node):
        while not self.has_ended.wait(self.pause_s):
            sent_at, key = now(), f"write-{next(self._numbers)}"
            if node.submit(key, self.payload, queue="unserved", timeout=5)[0] == 200:
                self.keys.append(key)
                self.saved.append((sent_at, now()))

    def have_saved(self, since):
        """Whether a write that was sent since then has been saved."""
        return any(sent_at >= since for sent_at, _ in self.saved)
