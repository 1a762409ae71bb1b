"""Places an order over two shards, twice, and ships it with a worker of its own."""

import asyncio

import gavel


async def main() -> None:
    worker = gavel.Worker()

    @worker.handler("parcels")
    async def ship(attempt: gavel.Attempt) -> str:
        return f"shipped {attempt.json()}"

    working = asyncio.create_task(worker.serve())
    async with gavel.AsyncClient() as client:
        parts = [gavel.Part(shard, {"item": "tea", "add": 3}) for shard in ("shard-0", "shard-1")]
        for _ in range(2):
            order = await client.transact(*parts, jobs=[gavel.JobSpec("parcels", "tea", key="ship")], key="order")
            assert order.committed
        print((await client.get_job("ship", wait="finished")).json())
    worker.shutdown()
    await working


asyncio.run(main())
