"""A worker's token opens streams until no more are let in. A client with a token of its own must still be served."""

import asyncio
import contextlib

from ..rig import Cluster, expect, gavel, need
from ..rig.checks import SetUpFailed

CORES, SECONDS = 1, 15


async def test():
    cluster = Cluster(1, "--max-connections", 64, is_secure=True)
    (node,) = cluster.replicas

    def saves(key):
        return gavel("job", "submit", key, *cluster.reach(role="client"), check=False).returncode == 0

    need(saves("control"), "the control failed")
    streams = []
    with contextlib.suppress(SetUpFailed):
        while len(streams) < 200:
            streams.append(await node.stream("worker"))
    need(streams, "the worker was not let in")
    expect(await asyncio.to_thread(saves, "job"), "one token's idle streams keep another token's job out")
