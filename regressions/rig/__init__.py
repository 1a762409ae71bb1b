"""What the cases share. It changes the network that it runs in, so use it only through regressions/run."""

from promises.record.ballast import fill

from .checks import Broken, expect, need, now, until, within
from .clients import Writers, holding_worker, in_parallel, send_all, started, timed_key
from .cluster import API_PORT, PEER_PORT, Cluster, stated_time
from .disks import MIB, disk_mib, flip_bit
from .network import cut, drop, heal, limit, unplug
from .processes import GAVEL, gavel, resident_mib, shell, spawn

__all__ = [
    "API_PORT", "GAVEL", "MIB", "PEER_PORT", "Broken", "Cluster", "Writers", "cut", "disk_mib", "drop", "expect",
    "fill", "flip_bit", "gavel", "heal", "holding_worker", "in_parallel", "limit", "need", "now", "resident_mib",
    "send_all", "shell", "spawn", "started", "stated_time", "timed_key", "unplug", "until", "within",
]  # fmt: skip
