"""The Go guide's shard calls `Run` again after an error, which "carries on from what was saved". One sync fails.

It must not then say that its sound file is damaged, and advise accepting a loss. In the control, the sync that fails is
that of the write's data, and not that of its commit.
"""

import re
from pathlib import Path

from ..marks import ROOT
from ..rig import Cluster, expect, need, spawn, until, within
from ..rig.go import build_go

CORES, SECONDS = 2, 15
# The thread is fixed only because strace counts each thread's calls. Opening takes three syncs, and joining two.
RUN_AGAIN = "for { log.Print(server.Run(context.Background())); time.Sleep(time.Second) }"
ONE_THREAD = "\nfunc init() { runtime.LockOSThread() }\n"
SYNC_OF_DATA, SYNC_OF_COMMIT = 6, 7


def log_after_failure(sync):
    Path("seats.db").unlink(missing_ok=True)
    with Cluster(1) as cluster:
        (node,), log = cluster.replicas, Path(f"seats-{sync}.log")
        fault = ["-D", "-o", "/dev/null", "-e", f"inject=fdatasync:error=EIO:when={sync}", "./seats"]
        shard = spawn(log.stem, *fault, program="strace", GAVEL_ENDPOINTS=node.address)
        until("the shard", lambda: cluster.has_shard("seats"))
        node.transact("sale", {"seats": "14C"}, wait="saved")
        until("the fault", lambda: "input/output error" in log.read_text())
        within(5, lambda: "damaged" in log.read_text() or node.read("/v1/transactions/sale")["applied"])
        shard.kill()
        shard.wait()
        cluster.others.append(spawn("restarted", program="./seats", GAVEL_ENDPOINTS=node.address))
        until("the same file to serve", lambda: node.read("/v1/transactions/sale")["applied"])
        return log.read_text()


def test():
    source = re.search(r"// seats/main.go\n(.*?)```", (ROOT / "docs/guides/go.md").read_text(), re.S)[1]
    source = source.replace("log.Fatal(server.Run(context.Background()))", RUN_AGAIN)
    build_go("seats", source.replace('"log"', '"log"; "runtime"; "time"') + ONE_THREAD)
    need("damaged" not in log_after_failure(SYNC_OF_DATA), "the control's file was called damaged")
    expect("damaged" not in log_after_failure(SYNC_OF_COMMIT), "a sound file was called damaged after a failed sync")
