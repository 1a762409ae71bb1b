"""Each of 400,000 waiting jobs has a queue of its own. A read of /metrics must not stop the core for long.

A leader that stops for 80 ms is deposed, and the backlog has room for twice as many queues. This goes by the core's
processor time, which a busy machine does not change. The control is the same read before those jobs.
"""

import asyncio

from ..rig import Cluster, expect, need

CORES, SECONDS = 2, 45
JOBS, AT_ONCE, SCRAPES, ALLOWED_MS = 400_000, 2000, 5, 40


async def core_ms_per_scrape(node):
    readings = []
    for _ in range(SCRAPES + 1):
        readings.append(node.metric("gavel_core_cpu_seconds_total"))
        await asyncio.sleep(0.2)
    return (readings[-1] - readings[0]) * 1000 / SCRAPES


async def test():
    (node,) = Cluster(1).replicas
    need(await core_ms_per_scrape(node) < ALLOWED_MS, "the control failed")
    stream = await node.stream()
    for first in range(0, JOBS, AT_ONCE):
        queues = (f"customer-{n * 7919 % 1000003:07}-notifications-outbound" for n in range(first, first + AT_ONCE))
        # Refusals are not sent again: a limit on the number of queues is a fair remedy.
        await asyncio.gather(*(stream.ask({"submit_job": {"job": {"key": it, "queue": it}}}) for it in queues))
    await asyncio.sleep(2)
    took_ms, jobs = await core_ms_per_scrape(node), node.read("/v1/status")["open_jobs"]
    expect(took_ms < ALLOWED_MS, f"with {jobs} queues, each scrape stopped the core for {took_ms:.0f} ms")
