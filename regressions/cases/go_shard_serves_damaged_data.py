"""The Go guide's shard sells a seat. One bit of its file then flips, in that seat's key.

It now knows less than it has acknowledged, so it must not sell the seat again. The control is a plain restart.
"""

import re
import shutil
from pathlib import Path

from ..rig import Cluster, expect, flip_bit, need, shell, spawn, until

CORES, SECONDS = 2, 20
ROOT = Path(__file__).resolve().parents[2]
SEAT = "seat-14C"


def build_the_guides_shard():
    sdk, module = ROOT / "sdk/go", "gavel.example/gavel.git/sdk/go"
    source = re.search(r"// seats/main.go\n(.*?)```", (ROOT / "docs/guides/go.md").read_text(), re.S)[1]
    Path("main.go").write_text(source)
    requirements = (sdk / "go.mod").read_text().replace(f"module {module}", "module seats")
    Path("go.mod").write_text(f"{requirements}\nrequire {module} v0.0.0\nreplace {module} => {sdk}\n")
    shutil.copy(sdk / "go.sum", "go.sum")
    shell("go build -mod=mod -o seats .")


def test():
    build_the_guides_shard()
    cluster = Cluster(1)
    (node,) = cluster.replicas

    def book(key):
        shard = spawn("seats", program=Path("seats").resolve(), GAVEL_ENDPOINTS=node.address)
        until("the shard", lambda: shard.poll() is not None or cluster.has_shard("seats"))
        outcome = node.transact(key, {"seats": SEAT}, wait="applied&wait_ms=5000")[1]
        shard.kill()
        shard.wait()
        return outcome.get("state"), outcome.get("applied")

    need(book("first") == ("committed", True), "the seat was not sold")
    need(book("control") == ("aborted", True), "the control was not refused")
    file = Path("seats.db")
    # Only one copy is in a page that is still in use.
    for copy in need(list(re.finditer(SEAT.encode(), file.read_bytes())), "the seat is not in the file"):
        flip_bit(file, copy.end() - 1)
    expect(book("second")[0] != "committed", "the shard has sold the seat twice")
