"""The Go guide's shard sells a seat. One bit of that seat's key flips while it runs. It must not sell the seat again.

The control is a second sale before the damage.
"""

import re
from pathlib import Path

from ..rig import Cluster, expect, flip_bit, need, spawn, until
from .go_shard_serves_damaged_data import SEAT, build_the_guides_shard

CORES, SECONDS = 2, 20


def test():
    build_the_guides_shard()
    cluster = Cluster(1)
    (node,) = cluster.replicas
    spawn("seats", program=Path("seats").resolve(), GAVEL_ENDPOINTS=node.address)
    until("the shard", lambda: cluster.has_shard("seats"))

    def book(key):
        return node.transact(key, {"seats": SEAT}, wait="applied&wait_ms=5000")[1].get("state")

    need(book("first") == "committed", "the seat was not sold")
    need(book("control") == "aborted", "the control was not refused")
    file = Path("seats.db")
    for copy in need(list(re.finditer(SEAT.encode(), file.read_bytes())), "the seat is not in the file"):
        flip_bit(file, copy.end() - 1)
    expect(book("second") != "committed", "the shard has sold the seat twice")
