"""A machine that runs one gateway, and carries out its share of the faults. It has no clients of its own."""

import asyncio
import contextlib
import re
import signal
import time

from .. import plan
from . import board, host, nodes, releases
from .client import Client
from .clock import Progress
from .faults import Faults
from .machine import FINISH_S, QUIET_S, SET_UP_S
from .signals import Signals
from .site import Site, sleep_until


class GatewayMachine:
    def __init__(self, options):
        site = self.site = Site(options)
        releases.begin(site)
        self.steps, self.members = site.timetable()
        self.client = Client(site)
        self.gateway = nodes.gateway(site, site.gateways[site.index - len(site.hosts)])
        self.signals = Signals(site, self.client, plan.REPLICAS)

    async def run(self):
        site = self.site
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        site.note_run()
        try:
            await host.heal()
            await self.gateway.start()
            async with asyncio.TaskGroup() as group:
                watchers = [group.create_task(each) for each in (host.watch_load(site), self._watch_home())]
                await self._break(float(await asyncio.wait_for(self.signals.wait_for("start"), 2 * SET_UP_S)))
                await self.signals.wait_for_all("quiet", QUIET_S)
                await host.flush_requests(site)
                await self.signals.post(f"quiet-{self.gateway.name}")
                await self.signals.wait_for_all("done", FINISH_S)
                site.note("done")
                for watcher in watchers:
                    watcher.cancel()
            await asyncio.sleep(2)
        finally:
            await self.gateway.kill()
            site.file.close()
            await host.heal()

    async def _watch_home(self):
        """Notes each interval in which the gateway changed its home. Clients are not always sent a Welcome for that."""
        name, counts, counted_at = self.gateway.name, [], time.time()
        while True:
            asked_at = time.time()
            if metrics := await self.client.http[name].get("/metrics", self.client.admin_token, parse=bytes.decode):
                latest = re.findall(r"(?m)^gavel_gateway_home_changes_total.*", metrics)
                if latest != counts:
                    self.site.note("home_changed", endpoint=name, began=counted_at)
                counts = latest
                counted_at = asked_at
            await asyncio.sleep(0.25)

    async def _break(self, start):
        site = self.site
        self.gateway.note_privileges()
        faults = Faults(site, self.client, {self.gateway.name: self.gateway}, host.Disk(site.disk))
        await sleep_until(start)
        network = host.short_of_packets(site) if site.options.scenario == "crowd" else contextlib.nullcontext()
        async with network, board.connect(site.addresses[0]) as shared:
            await faults.run(shared, self.steps, start, Progress())
