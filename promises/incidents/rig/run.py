"""Records one incident. It runs in namespaces of its own, so nothing that it starts or mounts outlives it."""

import asyncio
import time
import traceback

from ...record import ending, host
from .cluster import Cluster
from .load import Load
from .scene import Scene

LONGEST_S, DRAIN_S, READ_S = 300, 20, 15


async def record(incident, options):
    site = Scene(options)
    site.note_run()
    cluster = Cluster(site)
    load, watcher = Load(cluster), asyncio.create_task(host.watch_load(site))
    try:
        await cluster.prepare()
        try:
            await asyncio.wait_for(incident(cluster, load), LONGEST_S)
        except Exception:
            # What has been recorded so far may show why.
            site.note("mishap", what=traceback.format_exc(limit=-3))
        await asyncio.sleep(1)
        await load.stop()
        await _read_everything(site, cluster, load)
        site.note("done", members=cluster.members)
    finally:
        watcher.cancel()
        site.file.close()


async def _read_everything(site, cluster, load):
    await host.flush_requests(site)
    is_drained = not load.leaves_work_open and await ending.drain(site, cluster.client, cluster.members, DRAIN_S)
    deadline = time.time() + READ_S

    async def read_key(work, replica):
        while time.time() < deadline:
            if (await load.read_at(replica, work, final=True))["code"] in ("ok", "not_found", "key_expired"):
                return
            await asyncio.sleep(0.2)

    async def read_stock(work, shard):
        while time.time() < deadline and not await cluster.client.read_stock(shard, work.key, final=True):
            await asyncio.sleep(0.2)

    await asyncio.gather(
        *(ending.each([(work, name) for work in load.works], read_key, 24) for name in cluster.members),
        ending.each(((work, shard) for work in load.works for shard in work.stock_shards), read_stock, 8),
    )
    # Digests of a state that is still changing differ by themselves.
    if is_drained:
        await ending.audit(site, cluster.client, cluster.members)
