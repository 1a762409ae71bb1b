"""An order for all of an item's stock waits for a silent shard. Another, which does not name that shard, must commit.

The control is the same order once the first has aborted. These shards refuse where PostgreSQL would wait for a lock.
"""

import signal

from ..rig import Cluster, expect, need, until

CORES, SECONDS = 1, 2
TAKE_ALL = {"item": "sku", "add": -10}


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas
    cluster.shard("healthy", "--initial-stock", 10)
    silent = cluster.shard("silent", "--initial-stock", 0)
    silent.send_signal(signal.SIGSTOP)

    def order(key, parts, wait="decided"):
        until(f"{key} to be taken", lambda: node.transact(key, parts, wait, vote_timeout_ms=600_000)[0] == 200)
        return node.read(f"/v1/transactions/{key}")["state"]

    order("blocked", {"healthy": TAKE_ALL, "silent": TAKE_ALL}, "saved")
    until("the healthy shard's vote", lambda: node.read("/v1/transactions/blocked")["parts"][0].get("vote"))
    state = order("meanwhile", {"healthy": TAKE_ALL})

    silent.send_signal(signal.SIGCONT)
    until("the silent shard's refusal", lambda: node.read("/v1/transactions/blocked")["state"] == "aborted")
    need(state == "committed" or order("later", {"healthy": TAKE_ALL}) == "committed", "the control failed")
    expect(state == "committed", f"a transaction on the healthy shard alone was {state}")
