"""The machine's own disk and firewall. Both need root."""

import asyncio
import ctypes
import fcntl
import json
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from functools import cache
from pathlib import Path

from .site import API_PORT, GATEWAY_PORT, PEER_PORT, SHARD_PORT, command

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
TABLE, SHAPING_TABLE = "inet gavel_promises", "inet gavel_promises_shaping"
LINK_PORTS, PEER_PORTS = f"{API_PORT}-{GATEWAY_PORT - 1}", f"{PEER_PORT}-{SHARD_PORT - 1}"
ALL_PORTS = f"{API_PORT}-{SHARD_PORT}"
# Every packet is charged as if it were this large.
PACKET_BYTES, QUEUE_S = 60000, 0.25
# TCP's longest pause between two retransmissions, and a little more.
FLUSH_S = 125


class Disk:
    """A file system in a file, which can lose whatever has not been synced. Failing that, a plain folder."""

    def __init__(self, path):
        self.path, self.image, self.can_lose_power = path, path.with_suffix(".img"), False

    async def create(self):
        self.path.mkdir(parents=True)
        with open(self.image, "x") as image:
            image.truncate(4 << 30)
        await command("mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", self.image)
        self.can_lose_power = await self._mount(check=False) == 0

    async def lose_power(self):
        if self.can_lose_power:
            handle = os.open(self.path, os.O_RDONLY)
            await asyncio.to_thread(fcntl.ioctl, handle, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
            os.close(handle)
            await command("umount", self.path)
            await self._mount()

    async def remove(self):
        await command("umount", self.path, check=False)

    async def _mount(self, check=True):
        return (await command("mount", "-o", "loop,noinit_itable", self.image, self.path, check=check))[0]


@cache
def _firewall():
    library = ctypes.CDLL("libnftables.so.1")
    library.nft_ctx_new.restype = ctypes.c_void_p
    return ThreadPoolExecutor(1), library.nft_run_cmd_from_buffer, ctypes.c_void_p(library.nft_ctx_new(0))


async def _nft(script):
    """Through nft's library, and in order. On a busy machine its command can take longer than a short cut lasts."""
    thread, run, context = _firewall()
    if await asyncio.get_running_loop().run_in_executor(thread, run, context, script.encode()):
        raise RuntimeError(f"nft refused {script}")


async def cut(hosts, ports, one_way=False):
    """Drops what goes between here and those hosts on those ports, or only what comes in."""
    chains = ""
    for hook, side in [("input", "saddr")] + ([] if one_way else [("output", "daddr")]):
        rules = "".join(f"ip {side} {{ {', '.join(hosts)} }} tcp {end} {ports} drop\n" for end in ("sport", "dport"))
        chains += f"chain {hook} {{\ntype filter hook {hook} priority 0\n{rules}}}\n"
    await _nft(f"table {TABLE} {{\n{chains}}}\n")


async def heal():
    await _nft(f"table {TABLE}\ndelete table {TABLE}\n")


async def _sockets_with_unacknowledged_requests():
    """Closed sockets count, since the kernel goes on sending what they held. A queue of 1 is only a SYN or a FIN."""
    _, listing = await command("ss", "-Htn", f"dport >= :{API_PORT} and dport <= :{GATEWAY_PORT}")
    rows = map(str.split, listing.splitlines())
    return {(local, peer) for _, _, queued, local, peer in rows if int(queued) > 1}


async def flush_requests(site):
    """Waits until every request that this machine has sent has arrived, or never will.

    One that arrived amid the final reads would look like replicas that disagree. To reset its socket instead would spare Gavel a late request.
    """
    began, sockets = time.time(), await _sockets_with_unacknowledged_requests()
    while sockets and time.time() < began + FLUSH_S:
        await asyncio.sleep(0.1)
        sockets &= await _sockets_with_unacknowledged_requests()
    site.note("flushed", began=began, sockets=sorted(sockets))


def _seconds_queued():
    """How long this process has been ready to run with no core to run on."""
    return int(Path("/proc/self/schedstat").read_text().split()[1]) / 1e9


async def watch_load(site):
    """Notes the load average about once a second, with how late this recorder ran, and how much of that was for want of a core."""
    while True:
        began, queued_s, stall_s = time.time(), _seconds_queued(), 0
        while time.time() < began + 1:
            due = time.time() + 0.05
            await asyncio.sleep(0.05)
            stall_s = max(stall_s, time.time() - due)
        starved = (_seconds_queued() - queued_s) / (time.time() - began)
        site.note("load", average=os.getloadavg()[0], cores=os.cpu_count(), stall_s=stall_s, starved=starved)


async def _queue_counts(device):
    whole, queue = json.loads((await command("tc", "-json", "-s", "qdisc", "show", "dev", device))[1])
    return {"sent": queue["packets"], "drops": queue["drops"], "overlimits": whole["overlimits"]}


async def _watch_queue(site, device):
    """Notes what each second added, by the second that it ends at, as the crowd does."""
    last = await _queue_counts(device)
    while True:
        await asyncio.sleep(1 - time.time() % 1)
        second, counts = round(time.time()), await _queue_counts(device)
        site.note("queue", second=second, **{name: counts[name] - last[name] for name in counts})
        last = counts


@asynccontextmanager
async def short_of_packets(site):
    """Lets this machine's replica or gateway send only so many packets a second, whatever their size, through a queue that drops."""
    links = json.loads((await command("ip", "-json", "address", "show", "to", site.addresses[site.index]))[1])
    device, rate = next(link["ifname"] for link in links if link), site.options.packets
    dialled = PEER_PORTS if site.index < len(site.hosts) else LINK_PORTS
    ports = f"tcp sport {API_PORT}-{SHARD_PORT - 1}", f"tcp dport {dialled}"
    rules = "".join(f"{match} meta priority set 1:1\n" for match in ports)
    limit = f"rate {rate * PACKET_BYTES}bps mpu {PACKET_BYTES} burst {8 * PACKET_BYTES} cburst {8 * PACKET_BYTES}"
    await command("tc", "qdisc", "add", "dev", device, "root", "handle", "1:", "htb")
    try:
        script = f"class add dev {device} parent 1: classid 1:1 htb {limit} quantum {PACKET_BYTES}\n"
        script += f"qdisc add dev {device} parent 1:1 handle 2: pfifo limit {int(rate * QUEUE_S)}\n"
        await command("tc", "-batch", "-", stdin=script)
        chain = f"chain output {{\ntype filter hook output priority 0\n{rules}}}"
        await command("nft", "-f", "-", stdin=f"table {SHAPING_TABLE} {{\n{chain}\n}}\n")
        async with asyncio.TaskGroup() as group:
            watcher = group.create_task(_watch_queue(site, device))
            yield
            watcher.cancel()
        site.note("packets", limit=rate, **await _queue_counts(device))
    finally:
        await command("nft", "delete", "table", *SHAPING_TABLE.split(), check=False)
        await command("tc", "qdisc", "delete", "dev", device, "root")
