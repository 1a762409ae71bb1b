import asyncio
import unittest

from ..wire.http import Http


class HangingUp(unittest.IsolatedAsyncioTestCase):
    async def test_a_request_ends_at_whatever_step_it_is_cancelled(self) -> None:
        writers: list[asyncio.StreamWriter] = []
        async with await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", 0) as server:
            for steps in range(20):
                request = asyncio.create_task(Http(server.sockets[0].getsockname()).request("GET", "/", timeout=1))
                for _ in range(steps):
                    await asyncio.sleep(0)
                request.cancel()
                with self.assertRaises(asyncio.CancelledError):
                    await request
            for writer in writers:
                writer.close()
