"""Disks that hang, crawl, rot, fill, or come back from the past."""

import asyncio
import shutil
import time

from ..record.site import command
from .rig.cluster import FAILING_MS, HUNG_MS
from .rig.load import LARGEST_PADDING
from .rig.scene import NotAsPlanned, need, until

SEGMENT_MIB = 16
SMALL_LOG = "--snapshot-every-mib", 1, "--log-mib", 2


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


async def hung_leader(cluster, load):
    leader, *_ = await cluster.found()
    await load.start()
    with cluster.slow_disks(HUNG_MS, leader):
        await asyncio.sleep(8)


async def hung_follower(cluster, load):
    """The leader then loses two other followers. That leaves three healthy replicas, which reach each other."""
    leader, sick, _, *far = await cluster.found()
    await load.start()
    with cluster.slow_disks(HUNG_MS, sick):
        await asyncio.sleep(2)
        async with cluster.network.cut([leader], far):
            await asyncio.sleep(8)


async def one_slow_disk(cluster, load):
    """The majority that is left has to elect a leader with it."""
    leader, other, slow, *_ = await cluster.found()
    await load.start()
    await cluster.kill(other)
    with cluster.slow_disks(600, slow):
        await asyncio.sleep(2)
        await cluster.kill(leader)
        await asyncio.sleep(10)
    await cluster.start(leader, other)


async def all_disks_slow(cluster, load):
    names = await cluster.found()
    await load.start()
    with cluster.slow_disks(700, *names):
        await asyncio.sleep(12)


async def segments_begin_on_slow_disks(cluster, load):
    """Syncs of just under a second excuse nothing, whatever else the log has to do."""
    names = await cluster.found()
    await load.start()

    def segments():
        return {path for path in cluster[names[0]].files("log") if path.stat().st_blocks * 512 > 1 << 20}

    def save_large_job():
        return load.call("submit", load.job(payload={"padding": LARGEST_PADDING}))

    for _ in range(SEGMENT_MIB - 3):
        await save_large_job()
    with cluster.slow_disks(900, *names):
        await asyncio.sleep(6)
        for _ in range(5):
            await save_large_job()
        await asyncio.sleep(6)
        if len(segments()) < 2:
            raise NotAsPlanned("the log began no new segment")


async def saves_wait_for_their_syncs(cluster, load):
    """Every majority has a slow disk, whether or not the leader's is one. Then the leader's syncs fail."""
    names, sync_ms = await cluster.found(), 400
    await load.start()
    for slow in names[:3], names[2:]:
        with cluster.slow_disks(sync_ms, *slow):
            for _ in range(6):
                began = time.time()
                await load.call("submit", load.job())
                is_early = time.time() - began < sync_ms / 1000
                cluster.site.trial("durability", f"a save beat the syncs of {slow}", is_early, False)
    leader = cluster[await cluster.leader()]
    leader.may_exit = True
    with cluster.slow_disks(FAILING_MS, leader.name):
        has_stopped = await until(lambda: not leader.running, 10)
    cluster.site.trial("durability", "a replica stops when a sync fails", has_stopped, True)
    await leader.start()
    await asyncio.sleep(3)


async def deadlines_on_slow_disks(cluster, load):
    """Work is still being saved, so a lease and an attempt's timeout, both of 4 s, must end."""
    names = await cluster.found(3)
    await load.start()
    doomed, stuck = [await load.worker("rust", queue) for queue in ("doomed", "stuck")]
    orphan = await load.hold(doomed, may_fail=True)
    overdue = await load.hold(stuck, may_fail=True, max_attempts=1, timeout_ms=4000)
    with cluster.slow_disks(300, *names):
        await doomed.kill()
        ended = await asyncio.gather(load.is_freed(orphan, 15), load.has_state(overdue, ["failed"], 15))
    for what, has_ended in zip(("a dead worker's lease", "an attempt's timeout"), ended, strict=True):
        cluster.site.trial("deadlines", f"{what} ended within 15 s", has_ended, True)


async def flipped_bit_in_the_log(cluster, load):
    """After a power cut, the operator trusts three disks. Only the damaged one ever had the latest work."""
    damaged, *others = await cluster.found()
    dark, behind = others[:2], others[2:]
    await load.start()
    await cluster.kill(*behind)
    await load.call("submit", load.job(payload={"text": "flip-a-bit-here"}))
    await asyncio.sleep(2)
    with cluster.site.outage():
        for name in cluster.members:
            await cluster[name].reboot()
        for path in cluster[damaged].files("log"):
            if (offset := path.read_bytes().find(b"flip-a-bit-here")) >= 0:
                flip_bit(path, offset)
                break
        else:
            raise NotAsPlanned("the job is not in the log")
        cluster[damaged].may_exit = True
        await cluster.start(damaged, *behind)
        for name in damaged, *behind:
            await until(lambda name=name: cluster.status(name), 2)
            await cluster.admin("cluster", "trust-disk", name, "--timeout", "2s", through=[name])
        await until(lambda: cluster.are_ready(damaged), 3)
        await load.read_latest_at(damaged)
        await cluster.replace_disk_if_stopped(damaged)
        await cluster.start(*dark)
    await asyncio.sleep(3)


async def flipped_bit_in_the_key_store(cluster, load):
    """The replica is restarted whenever it stops, as its unit would. It must never need to be."""
    *_, name = await cluster.found(3, "--snapshot-every-mib", 1)
    victim = cluster[name]
    await load.start(pinned=True)

    def tables():
        return [path for path in victim.files("keys") if path.suffix == ".pages" and path.stat().st_size > 50_000]

    for _ in range(20):
        await load.fill(30 if len(tables()) < 2 else 0, 8000)
    await victim.kill()
    if not tables():
        raise NotAsPlanned("no table of keys was written")
    for table in tables():
        flip_bit(table, table.stat().st_size // 3)
    victim.may_exit = True
    await victim.start()
    stops = calm = 0
    while stops < 5 and calm < 10:
        await load.fill(80, 8000)
        calm += 1
        if not victim.running:
            stops, calm = stops + 1, 0
            await victim.start()
    cluster.site.trial("repair", "times that a replica with a rotten page of keys stopped", stops, 0)
    # The final reads may be the first to meet the damage.
    await load.stop()
    for work in load.works:
        await load.read_at(name, work)
        await victim.start()


async def full_disk(cluster, load):
    """The leader's disk fills. It may stop, and must serve again once there is room."""
    leader, *_ = names = cluster.plan(5, *SMALL_LOG)
    disk = cluster.site.disk / "small"
    disk.mkdir()
    await command("mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", disk)
    cluster[leader].data, cluster[leader].may_exit = disk / leader, True
    await cluster.format(*names)
    await cluster.start(*names)
    await cluster.open()
    await load.start()
    with cluster.paused(leader):
        await asyncio.sleep(0.05)
        await command("mount", "-o", f"remount,size={shutil.disk_usage(disk).used}", disk)
    await load.fill(100, 30_000)
    await asyncio.sleep(5)
    await command("mount", "-o", "remount,size=512m", disk)
    await cluster.start(leader)


async def old_directory_with_its_witness(cluster, load):
    """A replica that has moved is started on its first machine again, beside two that missed the latest work."""
    a, b, name, d, e = await cluster.found()
    moved = cluster[name]
    await load.start()
    old = moved.data, moved.witness
    await moved.kill()
    moved.data, moved.witness = (path.with_name(f"moved-{path.name}") for path in old)
    await moved.start()
    await cluster.await_ready(name)
    await asyncio.sleep(1)
    await cluster.kill(d, e)
    await asyncio.sleep(2)
    with cluster.site.outage():
        await cluster.kill(a, b, name)
        moved.data, moved.witness = old
        moved.may_exit = True
        await cluster.start(name, d, e)
        await until(lambda: cluster.are_ready(d), 4)
        await load.read_latest_at(d)
        await cluster.start(a, b)
        await cluster.replace_disk_if_stopped(name)
    await asyncio.sleep(3)


async def return_alone(cluster, load, copy, alone_s):
    """The first replica reboots onto that copy while the others are paused."""
    name, *others = cluster.members
    await asyncio.sleep(1)
    with cluster.site.outage(), cluster.paused(*others):
        await cluster[name].reboot()
        cluster[name].data, cluster[name].may_exit = copy, True
        await cluster.start(name)
        await until(lambda: cluster.are_ready(name), alone_s)
        await load.read_latest_at(name)
        await cluster.replace_disk_if_stopped(name)
    await asyncio.sleep(3)


async def copy_from_just_after_a_restore(cluster, load):
    """A restored cluster begins as a group of one."""
    names = await cluster.found(3)
    await load.start()
    async with load.at_rest():
        await cluster.back_up()
        cluster.site.trial("restores", "a sound backup is restored", await cluster.restore(), True)
        copy = shutil.copytree(cluster[names[0]].data, cluster.site.disk / "copy")
        await cluster.start(*names)
        await cluster.await_ready(*names)
        await need("a reopening", cluster.reopen)
        await load.call("submit", load.transaction(), "applied")
    # Longer than a restored cluster waits before it serves.
    await return_alone(cluster, load, copy, 13)


INCIDENTS = [
    flipped_bit_in_the_key_store,
    old_directory_with_its_witness,
    copy_from_just_after_a_restore,
    flipped_bit_in_the_log,
    hung_leader,
    hung_follower,
    one_slow_disk,
    all_disks_slow,
    segments_begin_on_slow_disks,
    saves_wait_for_their_syncs,
    deadlines_on_slow_disks,
    full_disk,
]
