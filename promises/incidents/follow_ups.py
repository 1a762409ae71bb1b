"""A transaction's job must find the transaction's rows, however late a shard is in applying them."""

import asyncio
import shutil
from contextlib import asynccontextmanager

from ..plan import POSTGRES_SHARDS
from ..record import ending, postgres
from .participants import start_postgres
from .rig import harms, network
from .rig.load import SHARDS
from .rig.scene import need
from .rig.sdks import SDKS

LATE, LAST_VOTER = "shard-2", "shard-3"


async def start_shards(cluster, load):
    """The late shard has a machine to itself, so that the recorder can read it while the cluster cannot reach it."""
    load.shard(LATE, machine=network.REMOTE["rust"]), load.shard(LAST_VOTER)
    await cluster.start(LATE, LAST_VOTER)
    await load.await_shards(LATE, LAST_VOTER)


def cut_off(cluster):
    return cluster.network.cut([network.REMOTE["rust"]], cluster.members + cluster.site.gateways)


@asynccontextmanager
async def unapplied(cluster, load, works, harm):
    """Within this, the transactions are committed, and their first shards have been under `harm` since they voted."""

    async def have_voted():
        answers = await asyncio.gather(*(load.ask("GET", f"/v1/transactions/{work.key}") for work in works))
        return all("parts" in each and each["parts"][0]["vote"] == "yes" for each in answers)

    await cluster.kill(LAST_VOTER)
    await asyncio.gather(*(load.call("submit", work) for work in works))
    await need("the first votes", have_voted)
    async with harm:
        await cluster.start(LAST_VOTER)
        await asyncio.gather(*(load.call("get", work, "decided") for work in works))
        yield


def batch_of(load, count, first=LATE, **options):
    pairs = [load.transaction_with_job([first, LAST_VOTER], **options) for _ in range(count)]
    return [work for work, _ in pairs], [job for _, job in pairs]


async def jobs_wait_for_a_late_shard(cluster, load):
    """It is cut off after its vote, while the leader fails, every replica is killed, and a replica is rebuilt."""
    site = cluster.site
    *_, last = await cluster.found(3, "--snapshot-every-mib", 1, "--log-mib", 2)
    await load.start()
    await start_shards(cluster, load)

    async def rebuild():
        await cluster[last].wipe()
        await load.fill(100, 30_000)
        await cluster.start(last)
        await cluster.await_ready(last)
        await cluster.lead(last)

    for fault in cluster.fail_over, cluster.crash, rebuild:
        works, jobs = batch_of(load, 12)
        async with unapplied(cluster, load, works, cut_off(cluster)):
            await fault()
            await asyncio.sleep(1)
            states = {(await load.call("get", job)).get("state") for job in jobs}
            site.trial("follow-ups", "the jobs of unapplied commits", sorted(map(str, states)), ["waiting"])
            answer = await load.call("cancel", jobs[0])
            site.trial("follow-ups", "one of them, when it is cancelled", answer.get("state"), "cancelled")
        await asyncio.gather(*map(load.await_end, jobs))


async def jobs_race_their_rows(cluster, load):
    """Nothing holds the race open.

    One shard loses a share of its packets, and leaders stall with decisions half sent.
    """
    await cluster.found()
    await load.start()
    await start_shards(cluster, load)

    async def order():
        work, job = load.transaction_with_job([LATE, *SHARDS])
        await load.call("submit", work, "decided")
        await load.await_end(job)

    async with cluster.network.cut([network.REMOTE["rust"]], cluster.members + cluster.site.gateways, percent=5):
        for harm in harms.paused, harms.killed, harms.cut_off:
            orders = asyncio.create_task(ending.each([()] * 100, order, 25))
            await asyncio.sleep(0.2)
            async with harm(cluster, await cluster.leader()):
                await asyncio.sleep(1)
            await orders
            await cluster.await_ready(*cluster.members)


async def jobs_wait_for_postgres(cluster, load):
    """In each mode, the adapter is paused after its vote."""
    server = await start_postgres(cluster, load)
    await start_shards(cluster, load)
    workers = [await load.worker(sdk, "rows") for sdk in SDKS]
    for shard in POSTGRES_SHARDS:
        works, jobs = batch_of(load, 6, shard, queue="rows")
        async with unapplied(cluster, load, works, harms.paused(cluster, shard)):
            await cluster.fail_over()
            started = [job.key for job in jobs if any(job.key in worker.started for worker in workers)]
            rows = await server.stock(shard)
            for key in started:
                count, reserved = rows.get(item := load.parents[key].key, (0, 0))
                cluster.site.note("stock", shard=shard, key=item, count=count, reserved=reserved, for_job=key)
        await asyncio.gather(*map(load.await_end, jobs))
    for shard in POSTGRES_SHARDS:
        ending.note_stock(cluster.site, shard, await server.stock(shard))


async def jobs_of_a_shard_that_accepts_its_loss(cluster, load):
    """Their rows will never exist, so they are lost, and wait for a person."""
    site = cluster.site
    await cluster.found(3)
    await load.start()
    await start_shards(cluster, load)
    worker = await load.worker("python", "rows")
    # The transactions are not judged, since one shard owns up to having lost its parts.
    works = [load.transaction([LATE, LAST_VOTER], declared=False) for _ in range(6)]
    jobs = [load.job("rows", f"{work.key}.job-0", may_fail=True) for work in works]
    for work, job in zip(works, jobs, strict=True):
        work.body["jobs"] = [job.body]
    async with unapplied(cluster, load, works, cut_off(cluster)):
        await cluster.kill(LATE)
    shutil.rmtree(cluster[LATE].data)
    await load.accept_loss(LATE)
    await asyncio.gather(*map(load.await_end, works))
    await cluster.fail_over()
    listed = await load.listed("lost", cluster.members[0])
    for job in jobs:
        found = [(await load.call("get", job)).get("state"), job.key in worker.started, job.key in listed]
        site.trial("follow-ups", f"the state, start and listing of {job.key}", found, ["lost", False, True])


INCIDENTS = [
    jobs_wait_for_a_late_shard,
    jobs_race_their_rows,
    *([jobs_wait_for_postgres] if postgres.programs() else []),
    jobs_of_a_shard_that_accepts_its_loss,
]
