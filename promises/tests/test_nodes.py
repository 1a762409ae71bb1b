import asyncio
import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from ..record.nodes import Node


class Starting(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        site = SimpleNamespace(disk=folder, data=folder, out=folder, note=mock.Mock())
        self.node = Node(site, "node", ["sleep", 5])
        self.addAsyncCleanup(self.node.kill)

    async def test_two_faults_that_end_together_start_one_process(self):
        with mock.patch("asyncio.create_subprocess_exec", wraps=asyncio.create_subprocess_exec) as spawn:
            await asyncio.gather(self.node.start(), self.node.start())
        self.assertEqual(spawn.call_count, 1)

    async def test_a_kill_ends_a_process_that_is_still_being_started(self):
        await asyncio.gather(self.node.start(), self.node.kill())
        self.assertFalse(self.node.running)
