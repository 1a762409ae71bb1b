"""The replicas hold several elections on old copies of their disks, and are then put back on their current ones, as the
runbook says. A shard that had no work meanwhile has seen a higher epoch than the cluster's. It must vote, or else stop
or be quarantined, so that somebody is told.

The control holds fewer elections on the old disks than on the current ones."""

import shutil

from ..rig import Cluster, expect, need, until
from .current_disks_are_taken_for_old_ones import PARTS, restart, swap

CORES, SECONDS = 1, 12


def is_ignored(elections):
    with Cluster(3) as cluster:
        node, shard = cluster.replicas[0], cluster.shard("stock")

        def start_shard_again():
            shard.terminate()
            shard.wait()
            until("the shard to leave", lambda: not cluster.has_shard("stock"))
            return cluster.participant("shard", "stock", "--data", cluster.folder / "stock")

        def hold_elections(count):
            cluster.await_ready(cluster.replicas)
            for _ in range(count):
                cluster.lead(cluster.without(cluster.leader())[0])

        restart(cluster, lambda data: shutil.copytree(data, f"{data}.other"))
        hold_elections(5)
        restart(cluster, swap, reboots=True)
        hold_elections(elections)
        shard = start_shard_again()
        # In the control, it is these disks that are below the shard's fence.
        until("the shard to attach", lambda: cluster.has_shard("stock") or (not elections and shard.poll()))
        hold_elections(1)

        restart(cluster, swap, reboots=True)
        cluster.await_ready(cluster.replicas)
        shard = start_shard_again()
        state = until("a decision", lambda: node.transact("later", PARTS, vote_timeout_ms=4000)[1].get("state"))
        (listed,) = node.read("/v1/shards")["shards"]
        if shard.poll() is not None:
            need(elections, "the control's shard has stopped")
            hold_elections(elections)
            shard = start_shard_again()
            until("the shard to attach", lambda: cluster.has_shard("stock"))
            state = until("a decision after the runbook", lambda: node.transact("last", PARTS)[1].get("state"))
            expect(state == "committed", "the shard does not vote although the epoch has passed its fence")
        return state != "committed" and shard.poll() is None and not listed["quarantined"]


def test():
    need(not is_ignored(elections=0), "the control's shard did not vote")
    expect(not is_ignored(elections=15), "the shard runs, is not quarantined, and does not vote")
