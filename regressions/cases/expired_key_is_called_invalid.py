"""Two transactions commit, their shard is removed, and their keys expire. Then each is sent again.

Both must get `key_expired`, which says that they may have run. The control is the one with a small payload.
"""

import time

from ..rig import Cluster, expect, need, timed_key, until

CORES, SECONDS = 1, 5


def test():
    cluster = Cluster(1, "--key-retention", "2s")
    (node,) = cluster.replicas
    cluster.shard("retired")
    small, large = timed_key(), timed_key()

    def submit(key):
        jobs = [{"queue": "default", "payload": "x" * (20_000 if key == large else 1)}]
        return node.transact(key, {"retired": {"item": "sku", "add": 1}}, "applied", jobs=jobs)[1]

    for key in (small, large):
        need(submit(key).get("state") == "committed", "a transaction did not commit")
    need(node.call("DELETE", "/v1/shards/retired")[0] == 200, "the shard was not removed")
    until("the keys to expire", lambda: node.call("GET", f"/v1/transactions/{large}")[1].get("code") == "key_expired")
    time.sleep(1)

    need(submit(small).get("code") == "key_expired", "the control has not expired")
    code = submit(large).get("code")
    expect(code == "key_expired", f"a repeat of a transaction that has committed and expired got `{code}`")
