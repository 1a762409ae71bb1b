"""Machines, made of network namespaces behind one router. The recorder is outside them, and is never cut off."""

import asyncio
from contextlib import asynccontextmanager

from ...plan import GATEWAYS, REPLICAS, gateway_names
from ...record.site import command
from .sdks import SDKS

RECORDER, PROGRAMS = "recorder", "programs"
# One for each SDK, for programs that need a link to themselves.
REMOTE = {sdk: f"remote-{sdk}" for sdk in SDKS}
MACHINES = [RECORDER, PROGRAMS, *REMOTE.values(), *REPLICAS, *gateway_names(GATEWAYS)]


def address(machine):
    return f"198.18.{MACHINES.index(machine)}.2"


def enter(machine):
    """What runs a program on that machine."""
    return [] if machine == RECORDER else ["nsenter", f"--net=/run/netns/{machine}"]


async def _shell(*lines):
    await command("sh", "-ec", "\n".join(lines))


class Network:
    def __init__(self):
        self.rules, self.installing = [], asyncio.Lock()

    async def create(self):
        await _shell(
            "mount -t tmpfs tmpfs /run",
            "ip netns add router",
            "ip netns exec router sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'",
            "ip netns exec router nft 'add table cuts; add chain cuts routed { type filter hook forward priority 0; }'",
        )
        for n, machine in enumerate(MACHINES):
            there = "" if machine == RECORDER else f"-n {machine}"
            await _shell(
                f"ip netns add {machine}",
                f"ip {there} link add eth0 type veth peer name port{n} netns router",
                f"printf 'address add 198.18.{n}.1/24 dev port{n}\\nlink set port{n} up\\n' | ip -n router -batch -",
                f"printf 'address add {address(machine)}/24 dev eth0\\nlink set eth0 up\\nlink set lo up\\n"
                f"route add default via 198.18.{n}.1\\n' | ip {there} -batch -",
            )

    def cut(self, some, others, longer_than=0, percent=100, one_way=False):
        """Silently drops what goes between those machines: all, or the packets above a size, or a share, or what `some` send."""
        pairs = {(a, b) for a in some for b in others if a != b}
        pairs |= set() if one_way else {(b, a) for a, b in pairs}
        listed = ", ".join(f"{address(a)} . {address(b)}" for a, b in pairs)
        share = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        return self._dropping(f"ip saddr . ip daddr {{ {listed} }} meta length > {longer_than} {share}")

    def block(self, source, target, port):
        """Stops the connections that `source` makes to that port, and leaves those made the other way."""
        return self._dropping(f"ip saddr {address(source)} ip daddr {address(target)} tcp dport {port}")

    async def thin(self, machine, rate):
        """Limits a machine's link each way, for good, with a short queue and packets of the usual size."""
        for namespace, device in (machine, "eth0"), ("router", f"port{MACHINES.index(machine)}"):
            await _shell(
                f"ip -n {namespace} link set {device} gso_max_size 1500",
                f"tc -n {namespace} qdisc add dev {device} root handle 1: htb default 1",
                f"tc -n {namespace} class add dev {device} parent 1: classid 1:1 htb rate {rate} quantum 1500",
                f"tc -n {namespace} qdisc add dev {device} parent 1:1 pfifo limit 40",
            )

    @asynccontextmanager
    async def _dropping(self, match):
        self.rules.append(rule := f"add rule cuts routed {match} drop")
        await self._install()
        try:
            yield
        finally:
            self.rules.remove(rule)
            await self._install()

    async def _install(self):
        async with self.installing:
            script = "\n".join(["flush chain cuts routed", *self.rules, ""])
            await command(*enter("router"), "nft", "-f", "-", stdin=script)
