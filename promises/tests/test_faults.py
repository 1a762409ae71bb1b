import asyncio
import tempfile
import time
import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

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
