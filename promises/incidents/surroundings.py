"""What surrounds a node: its terminal, the reader of its log, and the names of the others."""

import asyncio
import contextlib
import os
import signal

from ..record.site import command
from .rig import network
from .rig.load import SHARDS
from .rig.scene import EVERY_ENDPOINT
from .rig.sdks import SDKS


async def nobody_reads_the_logs(cluster, load):
    """Every node logs to a pipe, which is first full and then closed. Each gets SIGHUP, and leaders change."""
    site, pipes = cluster.site, []
    members = cluster.plan(3)
    names = [*members, *site.gateways, *SHARDS, "program"]
    for name in names:
        os.mkfifo(site.out / f"{name}.log")
        pipes.append(os.open(site.out / f"{name}.log", os.O_RDWR | os.O_NONBLOCK))
    await cluster.format(*members)
    await cluster.start(*members)
    await cluster.open()
    await load.start()
    cluster.nodes["program"] = load.program("program", "programs", "echo said >&2")
    await cluster.start("program")
    await load.call("submit", load.job("programs", declared=False), "finished")
    for name in names:
        (site.out / f"{name}.log").unlink()

    def fill(pipe):
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe, b"x")

    for what, harm in {"full": fill, "closed": os.close}.items():
        for pipe in pipes:
            harm(pipe)
        for name in names:
            cluster[name].signal(signal.SIGHUP)
        with cluster.paused(leader := await cluster.leader()):
            await cluster.leader([name for name in members if name != leader])
        job = await load.call("submit", load.job("programs", declared=False), "finished")
        transaction = await load.call("submit", load.transaction(), "applied")
        found = [[name for name in names if not cluster[name].running], job.get("state"), transaction.get("applied")]
        site.trial("surroundings", f"who stopped, and new work, with {what} pipes", found, [[], "succeeded", True])
        await cluster.await_ready(*members, *site.gateways)


async def one_name_stands_for_every_endpoint(cluster, load):
    """Clients know only that name, and learn no addresses. Each endpoint is paused in turn, under old and new ones."""
    site = cluster.site
    await cluster.found(3)
    await load.start()
    hosts = "".join(f"{network.address(name)} {EVERY_ENDPOINT}\n" for name in site.endpoints)
    # Only the incident's own namespace sees these. The host's name server cannot be reached from it.
    for name, text in {"hosts": hosts, "resolv.conf": "nameserver 127.0.0.1\n"}.items():
        (site.data / name).write_text(text)
        await command("mount", "--bind", site.data / name, f"/etc/{name}")
    clients = [await load.client(sdk, given=[EVERY_ENDPOINT], fixed=True) for sdk in SDKS]

    async def save(client, connection, what, **labels):
        answer = await load.call("submit", load.job(), client=client, connection=connection, **labels)
        site.trial("names", f"{client.sdk}'s connection {connection}, {what}", answer["code"], "ok")

    await asyncio.gather(*(save(client, 0, "at first") for client in clients))
    for new, name in enumerate(site.endpoints, 1):
        with cluster.paused(name):
            await asyncio.gather(*(save(each, n, f"without {name}", owed=True) for each in clients for n in (0, new)))
        await cluster.await_ready(*site.endpoints)


INCIDENTS = [nobody_reads_the_logs, one_name_stands_for_every_endpoint]
