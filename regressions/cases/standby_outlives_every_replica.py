"""Every replica is destroyed under load, and a new group is restored from the standby, at other addresses.

At most 2 s of acknowledged work is lost, writes resume within 60 s of the restore, and no transaction is torn.
The cluster begins on the last release, and the standby follows it through the upgrade.
"""

import itertools
import json
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from gavel import Client, Error, Part

from ..rig import GAVEL, Cluster, expect, gavel, in_parallel, need, now, spawn, until, within
from ..rig.cluster import Node
from .compressed_entries_outlast_a_roll import RELEASED, ReleasedCluster

CORES, SECONDS = 3, 25
CALLERS = 8
SHARDS = {"left": "127.9.0.1", "right": "127.9.0.2"}
MOST_LOST_S, RESUMES_WITHIN_S = 2, 60


def order(node: Node, key: str) -> bool:
    """Each shard's count of an item that is named after the key shows the outcome."""
    status, answer = node.transact(key, {shard: {"item": key, "add": 1} for shard in SHARDS})
    return status == 200 and answer["state"] == "committed"


def counts(cluster: Cluster, key: str) -> list[int]:
    return [Node(cluster, name, ip).read(f"/stock/{key}")["count"] for name, ip in SHARDS.items()]


def age_of_copy(node: Node) -> float | None:
    ages = [it["age_ms"] for it in node.read("/v1/cluster").get("standbys", [])]
    return ages[0] / 1000 if ages and ages[0] is not None else None


def upgrade(cluster: Cluster) -> None:
    for node in cluster.replicas:
        node.process.terminate()
        node.process.wait()
        node.options["program"] = GAVEL
        node.start()
        cluster.await_ready(cluster.replicas)
    until("the raise", lambda: gavel("cluster", "upgrade", *cluster.reach(), check=False).returncode == 0)


def settle(cluster: Cluster) -> int:
    def doubts() -> dict | None:
        listed = json.loads(gavel("cluster", "doubts", "--json", *cluster.reach()).stdout)
        return None if listed["silent_shards"] else listed

    keys = [doubt["key"] for doubt in until("every shard's inventory", doubts)["doubts"]]
    for key in keys:
        gavel("cluster", "settle", key, "commit" if 1 in counts(cluster, key) else "abort", *cluster.reach())
    return len(keys)


def test() -> None:
    need(shutil.which(RELEASED), "run fixtures/build-release, or set RELEASED_GAVEL to the binary of 0.4.0")
    old = ReleasedCluster(3)
    # Shards are told of both regions from the start. The rig gives the next cluster these addresses.
    everywhere = old.replicas + [Node(old, "", f"127.2.1.{n}") for n in (1, 2, 3)]
    for name, ip in SHARDS.items():
        old.participant("shard", name, "--data", name, "--http", f"{ip}:7401", through=everywhere)
        until(f"the shard {name}", lambda name=name: old.has_shard(name))
    spawn("standby", "standby", "--data", "standby", *old.reach(everywhere))
    until("a copy of 0.4.0", lambda: gavel("cluster", "verify", "--standby", "standby", check=False).returncode == 0)

    numbers, has_ended = itertools.count(), threading.Event()
    sent: list[str] = []
    acknowledged: dict[str, float] = {}

    def call(node: Node) -> None:
        while not has_ended.is_set():
            sent.append(key := f"order-{next(numbers)}")
            if order(node, key):
                acknowledged[key] = now()
            else:
                time.sleep(0.02)

    with ThreadPoolExecutor(CALLERS) as pool:
        for node in itertools.islice(itertools.cycle(old.replicas), CALLERS):
            pool.submit(call, node)
        try:
            upgrade(old)
            until("the standby to report", lambda: (age_of_copy(old.replicas[0]) or MOST_LOST_S) < MOST_LOST_S)
            before, since = len(acknowledged), now()
            until("the load", lambda: len(acknowledged) > before + 500 and now() > since + 2 * MOST_LOST_S)
            for node in old.replicas:
                node.process.kill()
            destroyed_at = now()
        finally:
            has_ended.set()
    for node in old.replicas:
        node.wipe()

    restored_at = now()
    new = Cluster(3, backup=["--standby", "standby"])
    with Client(new.replicas[0].address) as client:

        def writes() -> bool:
            try:
                return client.transact(*(Part(name, {"item": "new", "add": 1}) for name in SHARDS)).committed
            except Error:
                return False

        has_resumed = within(RESUMES_WITHIN_S, writes)
    resumed_after = now() - restored_at
    expect(has_resumed and resumed_after <= RESUMES_WITHIN_S, "writes did not resume within 60 s of the restore")
    need(new.replicas[0].status()["cluster_version"] > 7, "the copy is from before the upgrade")
    doubts = settle(new)
    until("all to be applied", lambda: new.replicas[0].status().get("open_transactions") == 0)

    def is_known(key: str) -> bool:
        return new.replicas[0].call("GET", f"/v1/transactions/{key}")[1].get("state") == "committed"

    keys = list(acknowledged)
    lost = [key for key, known in zip(keys, in_parallel(is_known, keys), strict=True) if not known]
    lost_s = max((destroyed_at - acknowledged[key] for key in lost), default=0)
    print(f"{len(keys)} acknowledged, {len(lost)} lost in the last {lost_s:.2f} s; {doubts} doubts")
    print(f"writes resumed {resumed_after:.2f} s after the restore began")
    expect(lost_s <= MOST_LOST_S, f"work that was acknowledged {lost_s:.2f} s before the loss is lost")
    torn = [it for it in in_parallel(lambda key: (key, counts(new, key)), sent) if it[1] not in ([0, 0], [1, 1])]
    expect(not torn, f"transactions are on one shard only, or twice: {torn[:5]}")
