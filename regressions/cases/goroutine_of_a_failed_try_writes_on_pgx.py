"""A Go function fails with a conflict, and leaves a goroutine that writes on a joined `*pgx.Conn` in the next try.

In the control, the function has joined through `database/sql`.
"""

from ..marks import ROOT
from ..rig import Cluster, expect, need, shell
from ..rig.databases import open_for_branches, sql, start_postgres, url

CORES, SECONDS = 1, 5


def test() -> None:
    start_postgres()
    cluster = Cluster(1)
    open_for_branches(cluster, "shop")
    sql("CREATE TABLE ledger (key text)", "shop")
    teller = f"{ROOT}/target/sdk-tools/go-teller shop {url('shop')} - - goroutine"
    shell(f"env GAVEL_ENDPOINTS={cluster.replicas[0].address} {teller}")
    written = sql("TABLE ledger", "shop").split()
    need("control" not in written, "the control's goroutine has written")
    expect(not written, "a failed try's write was committed by the next")
