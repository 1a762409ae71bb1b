import asyncio
import tempfile
import time
import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from ..plan import Act, Step
from ..record.faults import OLD_S, Faults
from ..record.nodes import Node


class OldDisks(unittest.IsolatedAsyncioTestCase):
    async def test_a_shard_outruns_a_copy_that_was_late_before_it_is_given_that(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        site = SimpleNamespace(disk=folder, data=folder, out=folder, note=mock.Mock())
        shard, faults, killed_at = Node(site, "shard", ["true"]), Faults(site, None, {}, None), []
        shard.data.mkdir()
        shard.kill = mock.AsyncMock(side_effect=lambda: killed_at.append(time.time()))

        async def suffer(fault):
            async with fault(shard):
                pass

        began = time.time()
        await asyncio.gather(suffer(faults.copy), suffer(faults.swap_disk))
        await shard.watcher
        self.assertGreaterEqual(killed_at[0] - began, OLD_S)


class Wipes(unittest.IsolatedAsyncioTestCase):
    async def test_the_leaders_machine_asks_whether_one_is_fair_before_the_other_victim_is_gone(self):
        faults = Faults(SimpleNamespace(is_mine=lambda _: True), None, {"replica-0": None}, None)
        is_due = False

        async def aim(*_):
            nonlocal is_due
            await asyncio.sleep(0)
            is_due = True

        faults._aim, faults._act = aim, mock.AsyncMock()
        faults._all_confirmed = mock.AsyncMock(side_effect=lambda _: not is_due)
        await faults.perform(Step("wipe", [Act("wipe", "replica-0", 0, 2)], "replica-0"), 0, 0)
        *_, may_lose = faults._act.call_args.args
        self.assertTrue(may_lose)
