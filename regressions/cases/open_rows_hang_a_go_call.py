"""A Go function fails while a prepared statement's rows are open. The call must roll back and return.

In the control, the rows are those of a plain query.
"""

from pathlib import Path

from ..marks import ROOT
from ..rig import Cluster, expect, spawn, until, within
from ..rig.databases import open_for_branches, start_postgres, url

CORES, SECONDS = 1, 12


def test() -> None:
    start_postgres()
    cluster = Cluster(1)
    open_for_branches(cluster, "shop")
    program, address = str(ROOT / "target/sdk-tools/go-teller"), cluster.replicas[0].address
    teller = spawn("teller", "shop", url("shop"), "-", "-", "rows", program=program, GAVEL_ENDPOINTS=address)
    until("the control to return", lambda: "query" in Path("teller.log").read_text())
    expect(within(8, lambda: teller.poll() is not None), "the call still waits for its open rows")
