"""Two machines carry out a timetable, on nodes that are slow in chosen ways."""

import asyncio
import time
import unittest
from types import SimpleNamespace
from unittest import mock

from .. import plan
from ..check.history import grouped
from ..plan import Act, Step, number
from ..record import board, clock, faults

A, B = "replica-0", "replica-1"
SLOW_S = 0.5


def node(kill_s=0, start_s=0):
    return SimpleNamespace(kill=lambda: asyncio.sleep(kill_s), start=lambda: asyncio.sleep(start_s))


class Timetable(unittest.IsolatedAsyncioTestCase):
    async def perform(self, steps, nodes, role=lambda name: "leader"):
        self.enterContext(mock.patch.multiple(faults, CALM_S=0.1, LAST_CALM_S=0))
        self.enterContext(mock.patch.object(clock, "LEAD_S", 0.05))
        self.enterContext(mock.patch.object(faults.Faults, "wipe", faults.Faults.kill))
        server, events, start = await board.serve("127.0.0.1", 0), [], time.time()
        self.addCleanup(server.close)
        client = SimpleNamespace(look=mock.AsyncMock(side_effect=lambda name, _: {"role": role(name)}))

        async def machine(index):
            site = SimpleNamespace(index=index, addresses=[A, B], admin=mock.AsyncMock(return_value=(0, "")))
            site.is_mine = lambda name: number(name) == index
            site.note = lambda kind, **facts: events.append({"kind": kind, "at": time.time()} | facts)
            async with board.connect(*server.sockets[0].getsockname()) as shared:
                await faults.Faults(site, client, nodes, None).run(shared, steps, start, progress := clock.Progress())
            return progress.until

        self.load_ends = await asyncio.gather(machine(0), machine(1))
        return grouped(events, "kind")

    async def test_a_fault_that_is_slow_to_bite_keeps_its_length_and_its_overlap(self):
        step = Step("kill two", [Act("kill", A, 0, 0.2), Act("kill", B, 0, 0.2)])
        both = (await self.perform([step], {A: node(kill_s=SLOW_S), B: node()}))["fault"]
        self.assertEqual(len(both), 2)
        self.assertGreater(min(each["ended"] for each in both) - max(each["began"] for each in both), 0.199)

    async def test_later_faults_later_steps_and_the_load_wait_for_a_slow_repair(self):
        steps = [Step("1", [Act("kill", A, 0, 0.1), Act("kill", B, 0.2, 0.3)]), Step("2", [Act("kill", A, 0, 0.1)])]
        first, second, third = (await self.perform(steps, dict.fromkeys((A, B), node(start_s=SLOW_S))))["fault"]
        self.assertGreater(second["asked"] - first["ended"], SLOW_S + 0.099)
        self.assertGreater(third["asked"] - second["ended"], SLOW_S + 0.099)
        self.assertGreaterEqual(min(self.load_ends), third["at"])

    async def test_a_step_waits_until_its_victim_leads(self):
        leads_at, step = time.time() + SLOW_S, Step("kill", [Act("kill", A, 0, 0.1), Act("kill", B, 0, 0.1)], A)
        events = await self.perform([step], {A: node(), B: node()}, lambda _: time.time() > leads_at and "leader")
        self.assertEqual([aim["role"] for aim in events["aim"]], ["leader"])
        self.assertEqual([fault["asked"] > leads_at for fault in events["fault"]], [True, True])

    async def wipe_two(self, recovers_at):
        def role(name):
            return "leader" if name == A else "follower" if time.time() > recovers_at else "recovering"

        step = Step("wipe two", [Act("wipe", A, 0, 0.1), Act("wipe", B, 0, 0.1)], A)
        both = (await self.perform([step], {A: node(), B: node()}, role))["fault"]
        return [(fault["verb"], fault["asked"] > recovers_at) for fault in both]

    async def test_wipes_wait_until_no_disk_is_in_doubt(self):
        self.assertEqual(await self.wipe_two(time.time() + SLOW_S), [("wipe", True)] * 2)

    async def test_no_disk_is_wiped_beside_one_that_never_recovers(self):
        with mock.patch.object(clock, "PATIENCE_S", 0.2):
            self.assertEqual(await self.wipe_two(float("inf")), [("kill", False)] * 2)

    def test_each_step_that_loses_a_disk_has_a_machine_that_asks_whether_that_is_fair(self):
        steps = [step for name in plan.SCENARIOS for step in plan.timetable(name, 1, 6, 3)[0] if step.loses_disks]
        self.assertEqual({bool(step.leader) for step in steps}, {True})
