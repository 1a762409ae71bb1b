"""One machine's whole run. Machines share nothing but the seed, the clock and the cluster under test."""

import asyncio
import contextlib
import signal
import time

from .. import plan
from . import board, ending, host, nodes, postgres, releases
from .client import Client
from .crowd import Crowd
from .faults import Faults
from .load import Load
from .probes import ProbeShard, ProbeWorker
from .refusals import Refusals
from .signals import Signals
from .site import Site, command, sleep_until

SET_UP_S, QUIET_S = 120, 60 + host.FLUSH_S
FINISH_S = 2 * QUIET_S + 210


class Machine:
    def __init__(self, options):
        site = self.site = Site(options)
        releases.begin(site)
        self.steps, self.members = site.timetable()
        self.client, self.disk, self.nodes = Client(site), host.Disk(site.disk), {}
        # The replicas' machines are short of packets, and the others hold the crowd.
        is_crowd, has_replica = options.scenario in plan.CROWDS, site.index < len(plan.FOUNDERS)
        self.network = host.short_of_packets(site) if is_crowd and has_replica else contextlib.nullcontext()
        self.load = (Crowd if is_crowd and not has_replica else Load)(site, self.client)
        self.probe_shard = ProbeShard(site, self.load)
        self.signals = Signals(site, self.client, plan.FOUNDERS)

    async def run(self):
        site = self.site
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        site.note_run()
        try:
            await self._start_nodes()
            async with asyncio.TaskGroup() as group:
                watchers = [self._watch(), host.watch_load(site), ProbeWorker(site, self.load).run()]
                watchers = [
                    group.create_task(each)
                    for each in watchers + ([self.probe_shard.run()] if site.probe_shards else [])
                ]
                await self._load_and_break(start := await asyncio.wait_for(self._agree_on_start(), SET_UP_S))
                await asyncio.wait_for(self._finish(start), FINISH_S)
                for watcher in watchers:
                    watcher.cancel()
        finally:
            await asyncio.gather(*(node.kill() for node in self.nodes.values()))
            site.file.close()
            await host.heal()
            await self.disk.remove()

    async def _start_nodes(self):
        if self.site.index == 0:
            self.board_server = await board.serve(self.site.addresses[0])
        await host.heal()
        await self.disk.create()
        self.nodes = await nodes.create(self.site)
        if self.site.postgres_shards and self.site.index == 0:
            server = self.nodes["postgres-0"] = postgres.Server(self.site)
            self.nodes |= {adapter.name: adapter for adapter in await server.create()}
        await command("sync", "-f", self.site.disk)
        for name, node in self.nodes.items():
            if name in plan.FOUNDERS or name not in plan.REPLICAS:
                await node.start()

    async def _agree_on_start(self):
        site = self.site
        shards = len(site.stock_shards + site.probe_shards + site.postgres_shards)
        while ((await self.client.look(plan.FOUNDERS[0], "/v1/status")) or {}).get("shards", 0) < shards:
            await asyncio.sleep(0.2)
        for name in set(self.nodes) & set(plan.FOUNDERS):
            self.nodes[name].note_privileges()
        await Refusals(site, self.client, self.load).run()
        await self.signals.meet("ready", SET_UP_S)
        if site.index == 0:
            await self.signals.post("start", time.time() + 1)
        return float(await self.signals.wait_for("start"))

    async def _load_and_break(self, start):
        self.site.note("began", start=start)
        faults, progress = Faults(self.site, self.client, self.nodes, self.disk), self.load.progress
        await sleep_until(start)
        async with self.network, board.connect(self.site.addresses[0]) as shared, asyncio.TaskGroup() as group:
            group.create_task(faults.run(shared, self.steps, start, progress, self._direct_load))
            await self.load.run()
        self.site.note("load_ended", until=progress.until)

    def _direct_load(self, step):
        joining = [act.node for act in step.acts if act.verb == "join"]
        self.load.endpoints = self.site.gateways or step.members + joining

    async def _finish(self, start):
        site, client = self.site, self.client
        self.load.endpoints = site.gateways or self.members
        self.signals.replicas = self.members
        await Refusals(site, client, self.load).send_an_old_key(start)
        await ending.repeat_keys(self.load)
        await host.flush_requests(site)
        await self.signals.meet("quiet", QUIET_S)
        deadline = time.time() + QUIET_S
        for gateway in site.gateways:
            await self.signals.wait_for(f"quiet-{gateway}", deadline)
        await ending.drain(site, client, self.members)
        await ending.read_everything(client, self.load, self.members)
        if site.probe_shards:
            ending.note_stock(site, self.probe_shard.name, self.probe_shard.stock())
        if server := self.nodes.get("postgres-0"):
            for shard in site.postgres_shards:
                ending.note_stock(site, shard, await server.stock(shard))
            [[held]] = await server.sql("postgres", "SELECT count(*) FROM pg_prepared_xacts")
            site.note("trial", promise="leftovers", what="prepared in PostgreSQL", wanted=["0"], got=held)
        held = await client.look(f"shard-{site.index}", "/status")
        site.note(
            "trial",
            promise="leftovers",
            what=f"prepared on shard-{site.index}",
            wanted=[0],
            got=held and held["prepared"],
        )
        await self.signals.meet("read", 130)
        if site.index == 0:
            await ending.audit(site, client, self.members)
        site.note("done")
        # No machine may take its replica away while another still needs it.
        await self.signals.meet("done", 30)
        await asyncio.sleep(2)

    async def _watch(self):
        """Records what this machine's replicas and stock shard say of themselves, whenever that changes."""
        last, shard = {}, self.nodes[f"shard-{self.site.index}"]

        def changed(kind, node, **facts):
            if last.get((kind, node)) != facts:
                last[kind, node] = facts
                self.site.note(kind, node=node, **facts)

        async def watch_replica(name):
            if status := await self.client.look(name, "/v1/status"):
                changed("status", name, **{field: status[field] for field in ("role", "epoch", "truncated_operations")})
            if epochs := await self.client.look(name, "/v1/epochs"):
                changed("epochs", name, leaders=[[each["epoch"], each["leader"]] for each in epochs["epochs"]])

        async def watch_shard():
            process, on_own_disk = shard.process, not shard.may_exit
            if (status := await self.client.look(shard.name, "/status")) and on_own_disk and process is shard.process:
                changed("fence", shard.name, epoch=status["epoch"], fenced=status["fenced"])

        while True:
            replicas = [
                watch_replica(name) for name, node in self.nodes.items() if name in plan.REPLICAS and node.running
            ]
            await asyncio.gather(watch_shard(), *replicas, asyncio.sleep(0.25))
