"""The cluster goes back in time while a shard keeps running. The shard has seen deliveries that the cluster
has not made, and says so when it resumes its session.
New transactions must not be answered as applied without taking effect.

A group of one is the quickest way to set a cluster back.
A majority of old disks, or a wrong `trust-disk`, ends in the same place.
"""

import json
import shutil
import urllib.request

from ..rig import Cluster, expect, need, until

CORES, SECONDS = 1, 10


def count(item):
    return json.load(urllib.request.urlopen(f"http://127.0.0.1:7411/stock/{item}"))["count"]


def add(node, key, item, wait="applied"):
    def attempt():
        status, body = node.transact(key, {"s": {"item": item, "add": 1}}, wait=wait, vote_timeout_ms=2000)
        return (status == 200 or body.get("code") == "shard_unavailable") and body

    return until(f"an answer to {key}", attempt)


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas
    cluster.shard("s", "--http", "127.0.0.1:7411")
    cluster.shard("t")
    add(node, "first", "old")
    node.pause()
    old_disk = shutil.copytree(node.data, f"{node.data}.old")
    node.resume()

    # This one stays prepared on s, since t does not vote. Its caller is never told that it committed.
    cluster.others[-1].kill()
    node.transact("never-committed", {"s": {"item": "wrong", "add": 100}, "t": {"item": "x", "add": 1}}, wait="saved")
    until("the vote", lambda: json.load(urllib.request.urlopen("http://127.0.0.1:7411/status"))["prepared"] == 1)

    node.wipe()
    shutil.move(old_disk, node.data)
    node.witness.unlink()
    node.start()
    cluster.await_ready([node])
    if add(node, "new", "right", wait="decided").get("state") == "committed":
        need(add(node, "new", "right")["applied"], "it was not applied")
        right, wrong = count("right"), count("wrong")
        expect(
            (right, wrong) == (1, 0),
            f"it is applied, and the shard added {right} of its 1, and {wrong} of another's 100",
        )
