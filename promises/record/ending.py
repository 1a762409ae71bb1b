"""Once the faults are over: repeats keys, and reads the last word on each from every replica and shard."""

import asyncio
import time

DRAIN_S = 60


async def each(items, action, at_once):
    items = iter(items)

    async def lane():
        for item in items:
            await action(*item)

    await asyncio.gather(*(lane() for _ in range(at_once)))


async def drain(site, client, members, patience_s=DRAIN_S):
    """Gives whether every replica came to rest."""
    deadline, is_drained = time.time() + patience_s, False
    while not is_drained and time.time() < deadline:
        await asyncio.sleep(0.3)
        statuses = await asyncio.gather(*(client.look(name, "/v1/status") for name in members))
        is_drained = all(s and not s["unavailable"] and s["open_transactions"] + s["open_jobs"] == 0 for s in statuses)
    site.note("drained", statuses=dict(zip(members, statuses, strict=True)))
    return is_drained


async def repeat_keys(load):
    await each(((work, "saved") for work in load.saved[::5]), load.submit, 64)


async def read_everything(client, load, members):
    deadline = time.time() + 120

    async def read_key(work, replica):
        while time.time() < deadline:
            if (await client.call("get", work.noun, work.key, replica, "grpc", final=True))["code"] in (
                "ok",
                "not_found",
                "key_expired",
            ):
                return
            await asyncio.sleep(0.2)

    async def read_stock(work, shard):
        while time.time() < deadline and not await client.read_stock(shard, work.key, final=True):
            await asyncio.sleep(0.2)

    await asyncio.gather(
        each(((work, replica) for work in load.works for replica in members), read_key, 1000),
        each(((work, shard) for work in load.works for shard in work.stock_shards), read_stock, 16),
    )


def note_stock(site, shard, stock):
    """All of a shard's data: an item that is left out is at zero."""
    for item, (count, reserved) in stock.items():
        site.note("stock", shard=shard, key=item, count=count, reserved=reserved, final=True)
    site.note("dumped", shard=shard)


async def audit(site, client, members):
    """Keys go on expiring while replicas are asked, so a difference counts only if it lasts."""
    for _ in range(20):
        audits = await asyncio.gather(*map(client.audit, members), return_exceptions=True)
        digests = [each["state_digest"] + each["keys_digest"] if isinstance(each, dict) else None for each in audits]
        if len(set(digests)) == 1 and digests[0]:
            break
        await asyncio.sleep(0.5)
    site.note("audit", digests=dict(zip(members, digests, strict=True)))
