"""Carries out this machine's acts of the timetable. Each verb is a context: entering does the harm, and leaving undoes it."""

import asyncio
import json
import signal
import time
from contextlib import asynccontextmanager

from ..plan import CALM_S, FOUNDERS, LAST_CALM_S
from . import host, releases
from .clock import Clock
from .site import command, sleep_until

# How often a victim's role is looked at, and the least time between the last look and its fault.
AIM_S = 0.1
# The least time that a shard works on after its disk is copied. A copy that lacks nothing is rightly accepted.
OLD_S = 1


class Faults:
    def __init__(self, site, client, nodes, disk):
        self.site, self.client, self.nodes, self.disk = site, client, nodes, disk
        # On a slow disk, a copy can still be under way when it is due to be put back.
        self.copying, self.copied_at = asyncio.Lock(), 0

    async def run(self, board, steps, start, progress, on_step=lambda step: None):
        site, due = self.site, start + steps[0].at
        for index, step in enumerate(steps):
            on_step(step)
            clock = progress.clock = Clock(board, step, index, due)
            is_ready = not step.leader or await self._await_readiness(clock)
            site.note("step", step=index, due=due, began=max(clock.origin, time.time()))
            async with asyncio.TaskGroup() as group:
                group.create_task(clock.follow())
                group.create_task(progress.follow(clock))
                for place, act in enumerate(step.acts):
                    if site.is_mine(act.node):
                        group.create_task(self._act(act, place, clock, is_ready))
            ended = await clock.finish(site.index, len(site.addresses))
            due = ended + CALM_S
        progress.until = ended + LAST_CALM_S
        await sleep_until(progress.until)

    async def _await_readiness(self, clock):
        """The leader's machine decides for all, so that nothing comes between its last look and the fault."""
        step, role = clock.step, None
        if not self.site.is_mine(step.leader):
            return await clock.start(None)

        async def prepare(at):
            nonlocal role
            # Losing a disk is fair only while no other is in doubt.
            is_fair = not step.loses_disks or await self._all_confirmed(step.members)
            role = await self._aim(step.leader, at)
            return is_fair and role == "leader"

        is_ready = await clock.start(prepare)
        self.site.note("aim", step=clock.index, node=step.leader, role=role)
        return is_ready

    async def _lead(self, name, patience_s=1):
        code, _ = await self.site.admin("cluster", "lead", name, "--timeout", f"{round(patience_s * 1000)}ms")
        self.site.note("admin", command="lead", ok=code == 0)

    async def _role(self, name):
        return ((await self.client.look(name, "/v1/status")) or {}).get("role")

    async def _aim(self, name, at):
        """Keeps the leadership on the victim until the step is due, and gives its role at the last look."""
        await self._lead(name)
        while (left_s := at - AIM_S - time.time()) > AIM_S:
            await (asyncio.sleep(AIM_S) if await self._role(name) == "leader" else self._lead(name, left_s))
        return await self._role(name)

    async def _all_confirmed(self, members):
        statuses = await asyncio.gather(*(self.client.look(name, "/v1/status") for name in members))
        return all(status and status["role"] != "recovering" for status in statuses)

    async def _act(self, act, place, clock, is_ready):
        verb, options = act.verb, act.options
        if verb in ("wipe", "rollback") and not is_ready:
            verb, options = "kill", {}
        await clock.reach(act.begin)
        if verb == "lead":
            return await self._lead(act.node)
        if act.node not in self.nodes and verb != "power":
            # PostgreSQL is not installed.
            clock.mark(place, "begin")
            return clock.mark(place, "end")
        facts = {"step": clock.index, "node": act.node, "strands": act.strands, "planned": act.verb}
        facts |= {"act": place, "asked": time.time(), "planned_s": act.end - act.begin}
        async with getattr(self, verb)(self.nodes.get(act.node), **options):
            facts["began"] = time.time()
            clock.mark(place, "begin")
            await clock.reach(act.end)
            facts["ended"] = time.time()
        clock.mark(place, "end")
        verb = "reboot" if verb == "power" and self.disk.path.exists() and not self.disk.can_lose_power else verb
        self.site.note("fault", verb=verb, whole_machine=act.verb == "power" or "whole_machine" in options, **facts)

    @asynccontextmanager
    async def kill(self, node):
        await node.kill()
        yield
        await node.start()

    @asynccontextmanager
    async def pause(self, node):
        node.signal(signal.SIGSTOP)
        yield
        node.signal(signal.SIGCONT)

    @asynccontextmanager
    async def terminate(self, node, release=None):
        node.is_stopping = True
        node.signal(signal.SIGTERM)
        yield
        await asyncio.wait([node.watcher], timeout=10)
        await node.kill()
        node.is_stopping = False
        if release:
            releases.install(self.site, release)
        await node.start()

    @asynccontextmanager
    async def _dropping(self, others, ports, one_way):
        hosts = {self.site.addresses[self.site.home(other)] for other in others if not self.site.is_mine(other)}
        await host.cut(hosts, ports, one_way)
        yield
        await host.heal()

    def cut(self, _, others, one_way=False, whole_machine=False):
        return self._dropping(others, host.ALL_PORTS if whole_machine else host.PEER_PORTS, one_way)

    def unlink(self, _, replicas, one_way=False):
        """Cuts a gateway off from those replicas, and not from its clients."""
        return self._dropping(replicas, host.LINK_PORTS, one_way)

    @asynccontextmanager
    async def power(self, _, upgrade=False):
        running = [node for node in self.nodes.values() if node.running]
        await asyncio.gather(*(node.kill() for node in running))
        for node in running:
            node.witness.unlink(missing_ok=True)
        # The machine is down already, however long its disk takes to be mounted again.
        remounting = asyncio.create_task(self.disk.lose_power())
        yield
        await remounting
        if upgrade:
            releases.install_the_new(self.site)
        for node in running:
            await node.start()

    def _copy_of(self, node):
        return self.site.data / f"{node.name}.copy"

    @asynccontextmanager
    async def copy(self, node):
        async with self.copying:
            await command("rm", "-rf", self._copy_of(node))
            async with self.pause(node):
                await asyncio.sleep(0.05)
                await command("cp", "-a", "--sparse=always", node.data, self._copy_of(node))
            self.copied_at = time.time()
        yield

    async def _replace_data(self, node, empty):
        await command("rm", "-rf", node.data)
        if not empty:
            await command("cp", "-a", self._copy_of(node), node.data)
            await command("sync", "-f", node.data)

    @asynccontextmanager
    async def rollback(self, node, reboot=False, empty=False):
        async with self.copying, self.kill(node):
            await self._replace_data(node, empty)
            if reboot:
                node.witness.unlink(missing_ok=True)
        yield

    def wipe(self, node, reboot=False):
        return self.rollback(node, reboot, empty=True)

    @asynccontextmanager
    async def swap_disk(self, shard, empty=False):
        """Runs a shard on an old or empty disk until it stops, or for ten seconds, and then gives it back its own."""
        own = shard.data.with_suffix(".own")
        async with self.copying:
            await sleep_until(0 if empty else self.copied_at + OLD_S)
            async with self.kill(shard):
                shard.data.rename(own)
                await self._replace_data(shard, empty)
                shard.may_exit = True
        await asyncio.wait([shard.watcher], timeout=10)
        yield
        async with self.kill(shard):
            await command("rm", "-rf", shard.data)
            own.rename(shard.data)
            await command("sync", "-f", shard.data)
            shard.may_exit = False

    async def _operate(self, *argv):
        """Repeats a command until it succeeds, as an operator would."""
        for _ in range(10):
            code, output = await self.site.admin("cluster", *argv, "--timeout", "10s")
            if code == 0:
                break
            await asyncio.sleep(0.5)
        self.site.note("admin", command=argv[0], ok=code == 0, output=output[:500])
        return json.loads(output) if code == 0 else None

    @asynccontextmanager
    async def raise_too_soon(self, _):
        code, _ = await self.site.admin("cluster", "upgrade")
        self.site.note("trial", promise="versions", what="the exit code while releases are mixed", wanted=[2], got=code)
        yield

    @asynccontextmanager
    async def raise_version(self, _):
        answer = await self._operate("upgrade")
        rise = answer and answer["cluster_version"] - answer["previous_cluster_version"]
        self.site.note("trial", promise="versions", what="the rise of the cluster version", wanted=[1], got=rise)
        yield

    @asynccontextmanager
    async def retire(self, node):
        await node.kill()
        await command("rm", "-rf", node.data)
        yield

    @asynccontextmanager
    async def join(self, node, replaces=None):
        await node.start()
        argv = ["replace", replaces] if replaces else ["add"]
        # A replica was replaced while it was dead, so the group grows only on the word that its disk is erased.
        if not replaces and await releases.offers(self.site, "cluster", "add", "--removed-disks-erased"):
            argv.append("--removed-disks-erased")
        await self._operate(*argv, self.site.peer(node.name))
        yield

    @asynccontextmanager
    async def leave(self, node):
        node.may_exit = True
        await self._operate("remove", node.name)
        yield

    @asynccontextmanager
    async def backup(self, _):
        await self._operate("backup", self.site.data / "backup")
        yield

    @asynccontextmanager
    async def lose_all(self, node):
        async with self.kill(node):
            await command("rm", "-rf", node.data)
            node.witness.unlink(missing_ok=True)
            yield
            # A restore is refused while anything answers at an old replica's address.
            while node.name != FOUNDERS[0] and not await self._role(FOUNDERS[0]):
                await asyncio.sleep(0.05)

    @asynccontextmanager
    async def restore(self, node):
        async with self.lose_all(node):
            yield
            argv = ["--data", node.data, "--name", node.name, "--witness", node.witness, self.site.data / "backup"]
            argv += ["--now", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())]
            await command(
                self.site.options.gavel, "cluster", "restore", "--peers", ",".join(map(self.site.peer, FOUNDERS)), *argv
            )

    @asynccontextmanager
    async def settle(self, _):
        """Commits what some shard's own data shows to have been committed, and aborts the rest."""
        for _ in range(40):
            if (report := await self._operate("doubts")) and not report["silent_shards"]:
                if not report["doubts"]:
                    break
                postgres = [await self.nodes["postgres-0"].stock(shard) for shard in self.site.postgres_shards]
                for first in range(0, len(report["doubts"]), 8):
                    await asyncio.gather(
                        *(self._settle(doubt["key"], postgres) for doubt in report["doubts"][first : first + 8])
                    )
            await asyncio.sleep(0.5)
        yield

    @asynccontextmanager
    async def reopen(self, _):
        if await releases.offers(self.site, "cluster", "reopen"):
            await self._operate("reopen")
        yield

    async def _settle(self, key, postgres):
        item = key.split(".done-")[0]
        stocks = [await self.client.look(shard, f"/stock/{item}") for shard in self.site.stock_shards]
        if all(stocks):
            applied = any(stock["count"] for stock in stocks) or any(rows.get(item, [0])[0] for rows in postgres)
            await self._operate("settle", key, "commit" if applied else "abort")
