"""Commands that are given at a bad moment, or by mistake. Restores are among the clocks and the disks."""

import asyncio
import contextlib
import os
import signal
import subprocess
import time
from functools import partial
from pathlib import Path

from ..record import credentials
from ..record.client import Client
from ..record.site import command
from .rig import harms
from .rig.cluster import HUNG_MS
from .rig.scene import NotAsPlanned, need, until


async def removal_beside_a_hung_disk(cluster, load):
    """The removal would leave a majority that needs that disk, so it must wait or be refused."""
    _, sick, healthy = await cluster.found(3)
    await load.start()
    cluster[healthy].may_exit = True
    with cluster.slow_disks(HUNG_MS, sick):
        await asyncio.sleep(5)
        await asyncio.gather(cluster.admin("cluster", "remove", healthy, "--timeout", "6s"), asyncio.sleep(8))

    async def is_removed():
        await cluster.admin("cluster", "remove", healthy, "--timeout", "3s")
        return healthy not in (await cluster.status(sick)).get("replicas", [healthy])

    if await until(is_removed, 10):
        cluster.members.remove(healthy)


async def group_changes_as_leaders_stall(cluster, load):
    """Copies of an `add` wait at a paused leader, which wakes when the newcomer has been removed again. That one then returns too."""
    site = cluster.site
    names = await cluster.found()
    await load.start()

    async def add(newcomer, after_s):
        await asyncio.sleep(after_s)
        return await cluster.admin("cluster", "add", site.peer(newcomer), "--timeout", "8s")

    for newcomer in "replica-5", "replica-6":
        cluster[newcomer].peers, cluster[newcomer].may_exit = [*names, newcomer], True
        await cluster.start(newcomer)
        await need(f"{newcomer} to answer", partial(cluster.status, newcomer))
        # The first needs every voter to be up, so it must succeed once the leader that it met has woken.
        with cluster.paused(await cluster.leader()):
            first = asyncio.ensure_future(cluster.admin("cluster", "add", site.peer(newcomer), "--timeout", "20s"))
            await asyncio.sleep(2)
        site.trial("commands", "a first `add` outlasts its leader's stall", await first, True)
        # The rest are repeats, which would add it anew once it has been removed.
        leader, adds = await cluster.leader(), asyncio.gather(*(add(newcomer, n / 200) for n in range(40)))
        await asyncio.sleep(0.1)
        with cluster.paused(leader):
            site.trial("commands", "every `add` succeeds, given a majority", all(await adds), True)
            await cluster.insist("cluster", "remove", newcomer)
        await until(lambda newcomer=newcomer: not cluster[newcomer].running, 8)
        await cluster[newcomer].kill()
        await cluster.start(newcomer)
        await asyncio.sleep(3)
        for name in names:
            group = sorted((await cluster.status(name)).get("replicas", []))
            site.trial("group", f"the members, to {name}, after {newcomer} was removed", group, sorted(names))
        await cluster.kill(newcomer)


async def newcomer_formatted_by_mistake(cluster, load):
    """It lists only itself. A worker and a client that repeats a key are given its address, and name the real cluster."""
    newcomer = "replica-5"
    await cluster.found(3)
    await load.start()
    job = load.job(at_most_once=True)
    await load.call("submit", job, "finished")
    cluster[newcomer].peers, cluster[newcomer].may_exit = [newcomer], True
    await cluster.format(newcomer, check=False)
    await cluster.start(newcomer)
    await cluster.admin("cluster", "add", cluster.site.peer(newcomer), "--timeout", "3s")
    worker = await load.worker("go", job.body["queue"], given=[newcomer], fixed=True)
    client = await load.client("go", given=[newcomer], fixed=True)
    worker.may_exit = True
    await load.call("submit", job, "finished", client, deadline_s=3)
    await load.stop()
    await asyncio.gather(*map(load.await_end, load.saved[-20:]))
    await worker.kill()
    await cluster.kill(newcomer)
    await cluster.admin("cluster", "remove", newcomer, "--timeout", "5s")


def _has_open(process, folder, modes):
    """Waits until the process has a file in that folder open in one of those modes. False if it ends first."""
    deadline = time.time() + 10
    while process.poll() is None and time.time() < deadline:
        with contextlib.suppress(OSError):
            for link in Path(f"/proc/{process.pid}/fd").iterdir():
                if link.readlink().parent == folder:
                    flags = int(Path(f"/proc/{process.pid}/fdinfo/{link.name}").read_text().split()[3], 8)
                    if flags & os.O_ACCMODE in modes:
                        return True
        time.sleep(0.0005)
    return False


def _overlap(argv, folder, modes):
    """Holds one backup while a second begins and is killed. Gives whether the first was caught in time."""
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(argv, **quiet) as first:
        if not _has_open(first, folder, modes):
            return False
        first.send_signal(signal.SIGSTOP)
        with subprocess.Popen(argv, **quiet) as second:
            _has_open(second, folder, [os.O_WRONLY, os.O_RDWR])
            time.sleep(0.002)
            second.kill()
        first.send_signal(signal.SIGCONT)
    return True


async def overlapping_backups(cluster, load):
    """Two go to one file, as when a timer fires early. The file held a sound backup before, and always must."""
    site = cluster.site
    await cluster.found(3)
    await load.start()
    await load.fill(300, 60_000)
    path = site.data / "backups/latest"
    path.parent.mkdir()
    argv, overlaps = cluster.admin_argv("cluster", "backup", path), 0
    for doing, modes in {"checks": [os.O_RDONLY], "writes": [os.O_WRONLY, os.O_RDWR]}.items():
        await cluster.insist("cluster", "backup", path)
        overlaps += await asyncio.to_thread(_overlap, argv, path.parent, modes)
        code, _ = await command(site.options.gavel, "cluster", "verify", path, check=False)
        site.trial("backups", f"`verify`, after a second backup began while the first {doing} its copy", code, 0)
    if not overlaps:
        raise NotAsPlanned("the backups never overlapped")


async def keys_are_rotated_and_nodes_restarted(cluster, load):
    """The manual's steps for a stolen authority, and then those for a rolling upgrade."""
    site = cluster.site
    cluster.secure()
    names = await cluster.found()
    await load.start_everywhere()

    async def certs(*argv):
        await command(site.options.gavel, "certs", *argv, "--authority", site.credentials)
        # Nodes and programs notice new files within a second.
        await asyncio.sleep(2.5)

    for step in ("rotate", "ca"), ("renew",), ("retire", "ca"), ("rotate", "token-key"):
        await certs(*step)
    await asyncio.to_thread(credentials.make_tokens, site.options.gavel, site.credentials)
    await certs("retire", "token-key")
    cluster.client = Client(site)
    for name in names + site.gateways:
        async with harms.stopped(cluster, name):
            pass
        await cluster.await_ready(name)


async def disks_are_trusted_after_a_power_cut(cluster, load):
    """Two machines stay dark, the leader's among them. Until the operator has spoken, nothing is owed: that is a known issue."""
    names = await cluster.found()
    dark, back = names[:2], names[2:]
    await load.start_everywhere()
    async with contextlib.AsyncExitStack() as stack:
        with cluster.site.outage():
            await asyncio.gather(*(cluster[name].reboot() for name in names))
            for name in dark:
                await stack.enter_async_context(harms.dark(cluster, name))
            await cluster.start(*back)
            await asyncio.sleep(5)
            for name in back:
                await cluster.admin("cluster", "trust-disk", name, "--timeout", "2s", through=[name])
        await asyncio.sleep(7)
    await cluster.start(*dark)


INCIDENTS = [
    keys_are_rotated_and_nodes_restarted,
    disks_are_trusted_after_a_power_cut,
    group_changes_as_leaders_stall,
    removal_beside_a_hung_disk,
    newcomer_formatted_by_mistake,
    overlapping_backups,
]
