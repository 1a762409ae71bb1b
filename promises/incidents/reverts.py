"""Replicas, files and whole clusters that go back in time, where somebody still has the evidence."""

import asyncio
import shutil
import signal
from contextlib import AsyncExitStack

from ..plan import POSTGRES_SHARDS
from ..record import ending, postgres
from ..record.load import part
from .participants import start_postgres
from .rig import network
from .rig.scene import NotAsPlanned, need, until

# How long a majority that ought not to serve is given to do so.
TEMPTATION_S = 4


async def _snapshot(cluster, name):
    """Gives what puts a replica's disk back to now, with its witness as a virtual machine's snapshot would,
    or as after a reboot."""
    replica, copy = cluster[name], cluster.site.disk / f"copy-of-{name}"
    shutil.rmtree(copy, ignore_errors=True)
    with cluster.paused(name):
        await asyncio.sleep(0.05)
        await asyncio.to_thread(shutil.copytree, replica.data, copy)
        witness = replica.witness.read_bytes()

    async def revert(with_witness):
        await replica.wipe()
        copy.rename(replica.data)
        replica.may_exit = True
        if with_witness:
            replica.witness.write_bytes(witness)

    return revert


async def _tempt(cluster, load, names, job, trusting=()):
    """Starts those, which lack the job, and asks each for it."""
    await cluster.start(*names)
    for name in trusting:
        await until(lambda name=name: cluster.status(name), 2)
        await asyncio.sleep(1)
        await cluster.admin("cluster", "trust-disk", name, "--timeout", "2s", through=[name])
    await until(lambda: cluster.are_ready(*names), TEMPTATION_S)
    await asyncio.gather(*(load.read_at(name, job) for name in names))


async def _all_return(cluster, *suspects):
    await cluster.start(*cluster.members)
    for name in suspects:
        await cluster.replace_disk_if_stopped(name)
    await cluster.await_ready(*cluster.members)


async def _reverted_replica(cluster, load, count):
    """The survivors have heard from it since its snapshot, and have been restarted.

    Only it and the dead had the last job.
    """
    names = await cluster.found(count)
    await load.start()
    for was_leader, is_trusted in (False, False), (True, False), (False, True):
        victim, *others = load.rng.sample(names, count)
        dead, survivors = others[: count // 2], others[count // 2 :]
        await cluster.lead(victim if was_leader else dead[0])
        revert = await _snapshot(cluster, victim)
        await asyncio.sleep(2.5)
        await cluster.kill(*survivors)
        await load.call("submit", job := load.job())
        with cluster.site.outage():
            await cluster.kill(victim, *dead)
            await revert(with_witness=True)
            await _tempt(cluster, load, [victim, *survivors], job, [victim] * is_trusted)
            await _all_return(cluster, victim)
        await asyncio.sleep(1)


async def one_of_three_is_reverted_with_its_witness(cluster, load):
    await _reverted_replica(cluster, load, 3)


async def one_of_five_is_reverted_with_its_witness(cluster, load):
    await _reverted_replica(cluster, load, 5)


async def old_disks_pass_for_the_group_before_it_grew(cluster, load):
    """Two newcomers are added while a founder is away, if the cluster lets them.

    Then the other founders' disks go back.
    """
    site = cluster.site
    *old, away = founders = await cluster.found(3)
    await load.start()
    newcomers = ["replica-5", "replica-6"]
    reverts = [await _snapshot(cluster, name) for name in old]
    await cluster.await_ready(*founders)
    await cluster.kill(away)
    for name in founders + newcomers:
        cluster[name].peers = list(founders) + newcomers * (name in newcomers)
    await cluster.start(*newcomers)

    async def grow(timeout):
        adds = [await cluster.admin("cluster", "add", site.peer(name), "--timeout", timeout) for name in newcomers]
        return all(adds)

    if not await grow("4s"):
        await cluster.start(away)
        await need("the group to grow", lambda: grow("10s"))
        await asyncio.sleep(1)
        await cluster.kill(away)
    cluster.members = founders + newcomers
    await load.call("submit", job := load.job())
    with site.outage():
        await cluster.kill(*old, *newcomers)
        for revert in reverts:
            await revert(with_witness=False)
        await _tempt(cluster, load, founders, job)
        await _all_return(cluster, *old)
    await asyncio.sleep(2)


async def a_group_of_one_is_asked_to_grow(cluster, load):
    """Its old disk would be a minority that passes for a whole group."""
    site, newcomer = cluster.site, "replica-5"
    [name] = await cluster.found(1)
    await load.start()
    cluster[newcomer].peers, cluster[newcomer].may_exit = [name, newcomer], True
    await cluster.start(newcomer)
    await need(f"{newcomer} to answer", lambda: cluster.status(newcomer))
    is_done = await cluster.admin("cluster", "add", site.peer(newcomer), "--timeout", "5s")
    site.trial("group", "`add` succeeds in a group of one", is_done, False)
    site.trial("group", "the members", (await cluster.status(name))["replicas"], [name])


def _side_files(replica):
    return {path: path.read_bytes() for path in replica.data.iterdir() if path.is_file() and path.stat().st_size}


async def files_beside_the_log_are_lost(cluster, load):
    """One replica returns on a directory that it had left.

    Of the two beside it, the only one that knew has lost its small files.
    """
    site = cluster.site
    names = await cluster.found()
    await load.start()
    for turn, harm in enumerate(["deleted", "older", "emptied"]):
        a, b, name, knower, unaware = load.rng.sample(names, 5)
        moved, older = cluster[name], _side_files(cluster[knower])
        await cluster.lead(a)
        await cluster.kill(name, unaware)
        left = moved.data, moved.witness
        moved.data, moved.witness = (path.with_name(f"{turn}-{path.name}") for path in left)
        await moved.start()
        await cluster.await_ready(a, b, name, knower)
        await asyncio.sleep(1)
        await cluster.kill(knower)
        await load.call("submit", job := load.job())
        with site.outage():
            await cluster.kill(a, b, name)
            changed = [path for path, content in _side_files(cluster[knower]).items() if content != older.get(path)]
            site.note("admin", command=f"{harm}: {[path.name for path in changed]}", ok=True)
            for path in changed:
                if harm == "deleted" or (harm == "older" and path not in older):
                    path.unlink()
                else:
                    path.write_bytes(older[path] if harm == "older" else b"")
            moved.data, moved.witness = left
            moved.may_exit = cluster[knower].may_exit = True
            await _tempt(cluster, load, [name, knower, unaware], job)
            await _all_return(cluster, name, knower)
        await asyncio.sleep(1)


async def a_copy_is_trusted(cluster, load):
    """After a power cut, the operator vouches for an old copy in another directory, beside a replica that
    heard nothing later."""
    first, name, behind = await cluster.found(3)
    await load.start()
    await cluster.kill(behind)
    revert = await _snapshot(cluster, name)
    await load.call("submit", job := load.job())
    with cluster.site.outage():
        await cluster.kill(first)
        await revert(with_witness=False)
        await _tempt(cluster, load, [name, behind], job, [name])
        await _all_return(cluster, name)
    await asyncio.sleep(2)


async def a_name_in_peers_was_never_added(cluster, load):
    """Every replica's `--peers` has it, ahead of a change that was never made. Then all lose power, and all return."""
    names = await cluster.found(3)
    await load.start()
    with cluster.site.outage():
        for name in names:
            await cluster[name].reboot()
            cluster[name].peers = [*names, "replica-5"]
        await cluster.start(*names)
    await asyncio.sleep(8)


async def shards_outlive_a_cluster_that_goes_back(cluster, load):
    """A group of one returns on an old disk.

    Shards of every kind keep running, and hold parts under numbers that it issues again.
    """
    site = cluster.site
    [name] = await cluster.found(1)
    await load.start()
    await load.shard("shard-2").start()
    await load.shard("shard-3").start()
    agents = [await load.sdk_shard(sdk) for sdk in ("rust", "go")]
    site.postgres_shards = POSTGRES_SHARDS if postgres.programs() else []
    server = postgres.Server(site) if site.postgres_shards else None
    adapters = await server.create() if server else []
    await asyncio.gather(*(adapter.start() for adapter in adapters))
    shards = ["shard-2", *(each.name for each in agents + adapters)]
    await load.await_shards("shard-3", *shards)
    for each in cluster["shard-2"], cluster["shard-3"], *agents, *adapters:
        each.may_exit = True
    await load.stop()
    await asyncio.gather(*map(load.await_end, load.saved))
    load.leaves_work_open = True

    def transaction(parts):
        return load.transaction([], declared=False, parts=parts, vote_timeout_ms=3000)

    await cluster.kill("shard-3")
    revert = await _snapshot(cluster, name)
    # These stay prepared, since one shard never votes. The shards then hear nothing until the cluster has passed them.
    held = transaction([part(shard, "wrong", 100) for shard in [*shards, "shard-3"]])
    held.body["vote_timeout_ms"] = 60_000
    await load.call("submit", held)

    async def have_voted():
        parts = (await load.ask("GET", f"/v1/transactions/{held.key}")).get("parts", [])
        return sum(each["vote"] == "yes" for each in parts) == len(shards)

    await need("the votes", have_voted)
    works = {shard: transaction([part(shard, "right", 1)]) for shard in shards}
    with site.outage():
        async with AsyncExitStack() as stack:
            for each in cluster["shard-2"], *agents, *adapters:
                each.process.send_signal(signal.SIGSTOP)
                stack.callback(each.process.send_signal, signal.SIGCONT)
            await revert(with_witness=False)
            await cluster.start(name)
            await cluster.await_ready(name)
            if {(await load.try_at(name, work))["code"] for work in works.values()} != {"ok"}:
                raise NotAsPlanned("the new transactions were refused")
    # A quarantined shard never applies an abort, so only a commit is waited for any further.
    answers = await asyncio.gather(*(load.call("get", work, "decided", deadline_s=8) for work in works.values()))
    for shard, answer in zip(shards, answers, strict=True):
        if answer.get("state") != "committed" or not (await load.await_end(works[shard], deadline_s=8)).get("applied"):
            site.trial("payloads of others", f"a new transaction on {shard}", answer.get("state"), "aborted")
        elif shard in POSTGRES_SHARDS:
            rows = await server.stock(shard)
            found = [rows.get(item, [0])[0] for item in ("right", "wrong")]
            site.trial("payloads of others", f"what {shard} added, of its own and another's", found, [1, 0])
        else:
            # A yes of an SDK's shard gives its total. The stock shard's items are read.
            await load.call("submit", probe := transaction([part(shard, "probe", 0)]), "applied", deadline_s=5)
            vote = (await load.ask("GET", f"/v1/transactions/{probe.key}"))["parts"][0]
            stock = await cluster.client.look(shard, "/stock/right") if shard == "shard-2" else None
            total = stock["count"] if stock else (vote.get("result") or [None])[0]
            site.trial("payloads of others", f"what {shard} added, for a part of 1", total, 1)


# Parts whose items are slow wait for as long as the table has a row.
GATE = """
CREATE TABLE shut AS SELECT;
CREATE OR REPLACE FUNCTION api.put_try(item text, amount int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    WHILE item LIKE 'slow%' AND EXISTS (SELECT FROM shut) LOOP PERFORM pg_sleep(0.05); END LOOP;
    PERFORM move(item, amount, 0, 1);
END $$"""


async def postgres_fails_over_and_back(cluster, load):
    """The database that was left has finished as many deliveries as the other, but two votes that nobody
    heard of, and not the commit."""
    site, shard, machine = cluster.site, "reserve-0", network.REMOTE["go"]
    server = await start_postgres(cluster, load)
    adapter = cluster[shard]
    argv, adapter.may_exit = [*network.enter(machine), *adapter.argv], True

    async def move_to(database):
        await adapter.kill()
        adapter.argv = [str(word).replace(f"///{shard}?", f"///{database}?") for word in argv]
        await adapter.start()

    def transaction(key=None):
        return load.transaction([shard], key, vote_timeout_ms=60_000)

    await load.call("submit", transaction(), "applied")
    await adapter.kill()
    await server.sql(shard, GATE)
    await server.sql("postgres", f'CREATE DATABASE first TEMPLATE "{shard}"')
    await move_to("first")
    slow = [transaction(f"slow-{n}") for n in range(2)]
    await asyncio.gather(*(load.call("submit", work) for work in slow))

    async def are_waiting():
        return await server.sql("postgres", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == [
            ["2"]
        ]

    async def has_reserved():
        return {work.key for work in slow} <= set(await server.stock("first"))

    await need("two prepares", are_waiting)
    async with cluster.network.cut([machine], cluster.members + site.gateways):
        await server.sql("first", "DELETE FROM shut")
        await need("two votes", has_reserved)
        await adapter.kill()
        # So that nothing is left to hear what TCP sends again.
        with site.outage():
            await cluster.kill(*site.gateways)
            await cluster.start(*site.gateways)
            await cluster.crash()
    await move_to(shard)
    if not (await load.call("submit", transaction(), "applied", deadline_s=10)).get("applied"):
        raise NotAsPlanned("nothing was applied after the failover")
    await move_to("first")
    has_stopped = await until(lambda: not adapter.running, 6)
    site.trial("payloads of others", "a database that lacks an applied transaction is refused", has_stopped, True)
    await server.sql("postgres", "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
    await server.sql(shard, "DELETE FROM shut")
    await move_to(shard if has_stopped else "first")
    await asyncio.gather(*map(load.await_end, slow))
    ending.note_stock(site, shard, await server.stock(shard if has_stopped else "first"))


INCIDENTS = [
    *([postgres_fails_over_and_back] if postgres.programs() else []),
    files_beside_the_log_are_lost,
    one_of_three_is_reverted_with_its_witness,
    one_of_five_is_reverted_with_its_witness,
    old_disks_pass_for_the_group_before_it_grew,
    shards_outlive_a_cluster_that_goes_back,
    a_copy_is_trusted,
    a_group_of_one_is_asked_to_grow,
    a_name_in_peers_was_never_added,
]
