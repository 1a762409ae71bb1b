"""Shards and workers that forget, fail over, die unseen, or lose their tokens."""

import asyncio
import json
import shutil
import time
from functools import partial

from ..plan import POSTGRES_SHARDS
from ..record import ending, postgres
from ..record.load import part
from ..record.nodes import Node
from ..record.site import command
from .rig import harms, queues
from .rig.load import SHARDS
from .rig.scene import need, until
from .rig.sdks import SDKS

SIZES = 30_000, 2000, 0
CANCEL_WAITS = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


async def shard_accepts_its_loss(cluster, load):
    """It has lost a yes, for a transaction that still waits for another shard. That one must not commit alone."""
    leader, *_ = await cluster.found(3)
    await load.start()
    names = "shard-2", "shard-3"
    forgetful, away = map(load.shard, names)
    await cluster.start(*names)
    await load.await_shards(*names)
    await cluster.kill(*names)
    old = shutil.copytree(forgetful.data, cluster.site.disk / "old")
    await forgetful.start()
    work = load.transaction(names)
    await load.call("submit", work)

    async def has_voted():
        seen = await cluster.client.look(leader, f"/v1/transactions/{work.key}")
        return seen and seen["parts"][0]["vote"] == "yes"

    await need("the vote", has_voted)
    await forgetful.kill()
    shutil.rmtree(forgetful.data)
    old.rename(forgetful.data)
    await load.accept_loss(forgetful.name)
    await load.await_shards(forgetful.name)
    await asyncio.sleep(1)
    await away.start()
    await load.await_end(work)


async def shard_is_taken_to_be_gone(cluster, load):
    """It is still silent 5 s after a vote timeout. A new leader must know that too, and serve it once it is back."""
    site = cluster.site
    await cluster.found(3)
    await load.start()
    names = [SHARDS[0], "shard-2"]
    gone = load.shard(names[1])
    await gone.start()
    await load.await_shards(gone.name)
    await gone.kill()
    await load.call("submit", load.transaction(names, vote_timeout_ms=1000), "decided")
    await asyncio.sleep(6)
    for when in "before", "after":
        work = load.transaction(names, vote_timeout_ms=3000)
        code = (await load.try_at(cluster.door, work))["code"]
        site.trial("gone", f"a new transaction, {when} a change of leader", code, "shard_unavailable")
        await cluster.lead(cluster.members[2])
        await cluster.await_ready(cluster.door)
    await gone.start()
    answer = await load.call("submit", load.transaction(names), "applied", deadline_s=5)
    site.trial("gone", "a new transaction, once it is back", answer.get("state"), "committed")


async def start_postgres(cluster, load):
    await cluster.found(3)
    await load.start()
    cluster.site.postgres_shards = POSTGRES_SHARDS
    server = postgres.Server(cluster.site)
    for adapter in await server.create():
        cluster.nodes[adapter.name] = adapter
        await adapter.start()
    await load.await_shards(*POSTGRES_SHARDS)
    return server


def _on_each_mode(load, count):
    return [load.transaction([shard, "shard-0"]) for _ in range(count) for shard in POSTGRES_SHARDS]


async def _read_rows(cluster, load, server, works):
    """Once those transactions, and a new one in each mode, have ended."""
    fresh = _on_each_mode(load, 1)
    await asyncio.gather(*(load.call("submit", work, "applied", deadline_s=10) for work in fresh))
    await asyncio.gather(*(load.await_end(work, deadline_s=10) for work in works))
    for shard in POSTGRES_SHARDS:
        ending.note_stock(cluster.site, shard, await server.stock(shard))


async def postgres_is_reloaded(cluster, load):
    """It stops syncing commits under a running adapter, and then crashes."""
    server = await start_postgres(cluster, load)
    await asyncio.gather(*(load.call("submit", work, "applied") for work in _on_each_mode(load, 8)))
    await server.configure(synchronous_commit="off", wal_writer_delay="10s")
    # A prepared transaction would sync what came before it, so those in the other mode are last.
    works = sorted(_on_each_mode(load, 10), key=lambda work: work.body["parts"][0]["shard"])
    for work in works:
        await load.call("submit", work, "applied")
    await server.kill()
    await server.serve()
    await _read_rows(cluster, load, server, works)


async def postgres_fails_over(cluster, load):
    """The synchronous standby is away, somebody cancels the statements that wait for it, and then it takes over."""
    primary = await start_postgres(cluster, load)
    standby = postgres.Server(cluster.site, "postgres-1")
    await standby.follow(primary)
    await primary.configure(synchronous_standby_names="*")

    async def is_synchronous():
        return await primary.sql("postgres", "SELECT sync_state FROM pg_stat_replication") == [["sync"]]

    await need("a synchronous standby", is_synchronous)
    await asyncio.gather(*(load.call("submit", work, "applied") for work in _on_each_mode(load, 2)))
    await standby.kill()
    works = _on_each_mode(load, 5)
    await asyncio.gather(*(load.call("submit", work) for work in works))
    deadline = time.time() + 4
    while time.time() < deadline:
        await primary.sql("postgres", CANCEL_WAITS)
        await asyncio.sleep(0.05)
    await primary.kill()
    await standby.serve()
    await standby.sql("postgres", "SELECT pg_promote()")
    # It takes the primary's address, which here is its folder.
    await standby.kill()
    shutil.rmtree(primary.data)
    standby.data.rename(primary.data)
    await primary.serve()
    await _read_rows(cluster, load, primary, works)


async def adapters_are_replaced(cluster, load):
    """Each is paused with work in hand, and wakes beside its successor."""
    site, server, works = cluster.site, await start_postgres(cluster, load), []

    async def submit(count):
        works.extend(batch := _on_each_mode(load, count))
        await asyncio.gather(*(load.call("submit", work) for work in batch))

    for _ in range(3):
        olds = [cluster[name] for name in POSTGRES_SHARDS]
        news = [Node(site, old.name, old.argv) for old in olds]
        await submit(30)
        with cluster.paused(*POSTGRES_SHARDS):
            await asyncio.gather(*(new.start() for new in news), submit(10), asyncio.sleep(site.rng.uniform(0.5, 2)))
            for old in olds:
                old.may_exit = True
        await submit(10)
        for old, new in zip(olds, news, strict=True):
            has_left = await until(lambda old=old, new=new: not (old.running and new.running), 10) and new.running
            site.trial("shards", f"the old adapter of {old.name} leaves it to the new", has_left, True)
            cluster.nodes[new.name] = new
    await _read_rows(cluster, load, server, works)


async def sdk_shards_are_killed(cluster, load):
    """One on Rust's SDK and one on Go's, again and again, while leaders are paused with decisions half sent."""
    await cluster.found()
    await load.start()
    shards = {sdk: await load.sdk_shard(sdk) for sdk in ("rust", "go")}
    names, works = [shard.name for shard in shards.values()], []
    await load.await_shards(*names)

    async def submit(wait):
        works.append(work := load.transaction(["shard-0"]))
        work.body["parts"] += [part(name, work.key, 1) for name in names]
        await load.call("submit", work, wait)

    for _ in range(6):
        batch = asyncio.gather(*(submit("applied") for _ in range(100)))
        await asyncio.sleep(cluster.site.rng.uniform(0.01, 0.08))
        async with harms.paused(cluster, await cluster.leader()):
            for _ in range(3):
                for sdk in shards:
                    await shards[sdk].kill()
                    shards[sdk] = await load.sdk_shard(sdk)
                await asyncio.sleep(cluster.site.rng.uniform(0.1, 0.6))
        await batch
    commits = sum([(await load.await_end(work)).get("state") == "committed" for work in works])
    await submit("applied")
    # A yes gives the shard's total and what it holds, as they were before it.
    last = await cluster.client.look(await cluster.leader(), f"/v1/transactions/{works[-1].key}")
    for vote in last["parts"][1:]:
        cluster.site.trial("shards", f"the counts of {vote['shard']}", vote.get("result"), [commits, 0])


async def dead_shards_and_unserved_queues(cluster, load):
    await _fill_what_is_dead(cluster, load, queues.NO_SHELF, SIZES)


async def dead_shards_and_a_full_shelf(cluster, load):
    await _fill_what_is_dead(cluster, load, queues.SMALLEST_SHELF, (500_000, *SIZES))


async def _fill_what_is_dead(cluster, load, shelf, job_sizes):
    """Each is given work until it is refused. Everybody else's must still be done."""
    await cluster.found(3, "--backlog-mib", 4, *shelf)
    await load.start_everywhere()
    dead = ["shard-2", "shard-3", "shard-rust", "shard-go"]
    shards = [await load.sdk_shard(sdk) for sdk in ("rust", "go")]
    for name in dead[:2]:
        await load.shard(name).start()
    await load.await_shards(*dead)
    await asyncio.gather(cluster.kill(*dead[:2]), *(shard.kill() for shard in shards))
    jobs = []

    async def fill(new_work, name, sizes):
        for size in sizes:
            await queues.fill(load, partial(new_work, name, load.rng.randbytes(size // 2).hex()), name)

    def job(queue, padding):
        jobs.append(load.job(queue, declared=False, payload={"padding": padding}))
        return jobs[-1]

    def transaction(shard, padding):
        work = load.transaction([shard], declared=False)
        work.body["parts"][0]["payload"] |= {"item": padding or "x"}
        return work

    await asyncio.gather(*(fill(transaction, name, SIZES) for name in dead))
    for n in range(16):
        await fill(job, f"unserved-{n}", job_sizes)
    await asyncio.sleep(7)
    await cluster.start(*dead[:2])
    for sdk in "rust", "go":
        await load.sdk_shard(sdk)
    await ending.each((("cancel", each) for each in jobs), load.call, 16)


async def worker_dies_in_an_outage(cluster, load):
    """Its gateway sees the connection close. Later jobs must all go to the worker that stays."""
    names = await cluster.found()
    await load.start()
    gone, stays = [await load.worker(sdk, "shared", given=[cluster.door], fixed=True) for sdk in ("rust", "go")]
    while not (gone.started and stays.started):
        await asyncio.gather(*(load.call("submit", load.job("shared"), "finished") for _ in range(20)))
    # A standalone gateway's home is among the three, so the replica that knew the worker is gone too.
    home = await cluster.home_of(cluster.door)
    down = sorted((name for name in names if name != cluster.door), key=lambda name: name != home)[:3]
    with cluster.site.outage():
        await cluster.kill(*down)
        await asyncio.sleep(1.5)
        await gone.kill()
        await asyncio.sleep(0.5)
        await cluster.start(*down)
    await cluster.await_ready(*names)
    await asyncio.sleep(1)
    await asyncio.gather(*(load.call("submit", load.job("shared", at_most_once=True)) for _ in range(40)))


async def tokens_are_revoked(cluster, load):
    """Their holders' streams are open, and then the leader changes."""
    site = cluster.site
    cluster.secure()
    leader, *_ = await cluster.found(3)
    await load.start()
    authority, ids = ["--authority", site.credentials, "--json"], []
    for role, name in ("client", "stolen"), ("worker", "worker-*"), ("shard", "shard-2"):
        argv = ["token", "create", "--role", role, "--name", name, "--out", site.credentials / f"stolen-{role}.token"]
        ids.append(json.loads((await command(site.options.gavel, *argv, *authority))[1])["id"])

    clients = [await load.client(sdk, token="stolen-client") for sdk in SDKS]
    workers = [await load.worker(sdk, f"stolen-{sdk}", token="stolen-worker") for sdk in SDKS]
    shard = load.shard("shard-2")
    shard.argv[-1] = site.credentials / "stolen-shard.token"
    await shard.start()
    await load.await_shards(shard.name)
    for client, worker in zip(clients, workers, strict=True):
        await load.call("submit", load.job(worker.queue), "finished", client)
    for holder in *workers, shard:
        holder.may_exit = True

    for id_ in ids:
        await cluster.insist("token", "revoke", id_)
    await asyncio.sleep(1)
    for when in "before", "after":
        vote = load.transaction([shard.name], declared=False, vote_timeout_ms=1500)
        jobs = [load.job(worker.queue) for worker in workers]
        await asyncio.gather(*(load.call("submit", job) for job in jobs))
        committed = (await load.call("submit", vote, "decided", deadline_s=4)).get("state") == "committed"
        site.trial("revocation", f"a revoked shard votes {when} a failover", committed, False)
        for client, worker, job in zip(clients, workers, jobs, strict=True):
            code = (await load.call("submit", load.job(), client=client, deadline_s=4))["code"]
            site.trial("revocation", f"{client.name} submits {when} a failover", code, "unauthenticated")
            site.trial("revocation", f"{worker.name} works {when} a failover", job.key in worker.started, False)
            await load.call("cancel", job)
        await cluster.kill(leader)
        await cluster.start(leader)
    # With a sound token, the shard takes the decisions that it is owed.
    await shard.kill()
    await load.shard(shard.name).start()


INCIDENTS = [
    shard_accepts_its_loss,
    shard_is_taken_to_be_gone,
    sdk_shards_are_killed,
    dead_shards_and_unserved_queues,
    dead_shards_and_a_full_shelf,
    *([postgres_is_reloaded, postgres_fails_over, adapters_are_replaced] if postgres.programs() else []),
    worker_dies_in_an_outage,
    tokens_are_revoked,
]
