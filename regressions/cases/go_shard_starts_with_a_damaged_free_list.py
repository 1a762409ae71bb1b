"""The Go guide's shard sells seats, and stops. One bit then flips in its file's list of free pages, to name one in use.

It must refuse to start, or still know what it has sold. The control is a plain restart.
Some such flips only make it crash later, so several are tried.
"""

import re
import struct
from pathlib import Path

from ..rig import Cluster, expect, need, spawn, until
from .go_shard_serves_damaged_data import build_the_guides_shard

CORES, SECONDS = 2, 25
SEATS = [f"seat-{number:04}" for number in range(600)]
FILE = Path("seats.db")
PAGE, HEADER, LEAF = 4096, 16, 2


def flips(data):
    """Each offset and bit that makes a free page's number that of a page of seats, with one of those seats."""
    _, free_list = max((txid, page) for page, _, txid in (struct.unpack_from("<3Q", data, at + 48) for at in (0, PAGE)))
    start = free_list * PAGE
    (count,) = struct.unpack_from("<H", data, start + 10)
    free = struct.unpack_from(f"<{count}Q", data, start + HEADER)
    for place, number in enumerate(free):
        for bit in (1, 2, 4, 8):
            page = data[(number ^ bit) * PAGE :][:PAGE]
            if number ^ bit not in free and (seats := re.findall(rb"seat-\d{4}", page)) and page[8] == LEAF:
                yield start + HEADER + 8 * place, bit, seats[-1].decode()


def sell_damage_and_sell_again(cluster, choice):
    def book(prefix, seats):
        (node,) = cluster.replicas
        shard = spawn("seats", program=Path("seats").resolve(), GAVEL_ENDPOINTS=node.address)
        until("the shard", lambda: shard.poll() is not None or cluster.has_shard("seats"))
        answers = [node.transact(prefix + seat, {"seats": seat}, wait="applied&wait_ms=2000")[1] for seat in seats]
        shard.kill()
        shard.wait()
        return {answer.get("state") for answer in answers}

    FILE.unlink(missing_ok=True)
    need(book("first-", SEATS) == {"committed"}, "the seats were not sold")
    need(book("control-", SEATS[::20]) == {"aborted"}, "the control was not refused")
    data = bytearray(FILE.read_bytes())
    choices = need(list(flips(data)), "no flip names a page of seats")
    offset, bit, seat = choices[choice % len(choices)]
    data[offset] ^= bit
    FILE.write_bytes(data)
    expect(book("second-", [seat]) != {"committed"}, "the shard has sold a seat twice")


def test():
    build_the_guides_shard()
    for choice in range(12):
        with Cluster(1) as cluster:
            sell_damage_and_sell_again(cluster, choice)
