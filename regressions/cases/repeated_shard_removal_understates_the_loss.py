"""A shard is removed with 1,000 committed parts, and the call is repeated at once, as after a lost answer.

The repeat must give the same total. The control is a repeat once every part has been written off.
"""

import signal

from ..rig import Cluster, expect, in_parallel, need, until

CORES, SECONDS = 1, 4
PARTS, ADD_ONE = 1000, {"item": "sku", "add": 1}


def test():
    cluster = Cluster(1, slow_disks=True)
    (node,) = cluster.replicas
    gone, late = cluster.shard("gone"), cluster.shard("late")

    def submit(number):
        options = {"vote_timeout_ms": 600_000, "jobs": [{"queue": "unserved", "payload": 0}] * 32}
        parts = {"gone": ADD_ONE, "late": ADD_ONE}
        until("a transaction to be saved", lambda: node.transact(f"t{number}", parts, "saved", **options)[0] == 200)

    def remove(query):
        status, body = node.call("DELETE", f"/v1/shards/gone?{query}")
        need(status == 200, body)
        return body

    late.send_signal(signal.SIGSTOP)
    in_parallel(submit, range(1, PARTS))
    submit(PARTS)
    until("the first shard's votes", lambda: node.read(f"/v1/transactions/t{PARTS}")["parts"][0]["vote"])
    gone.kill()
    late.send_signal(signal.SIGCONT)
    until("every commit", lambda: remove("dry_run=true")["total"] == PARTS)

    order = f"write_off={remove('dry_run=true')['write_off']}"
    node.slow_down("sync", 50)
    need(remove(order)["total"] == PARTS, "the first answer is wrong")
    repeated = remove(order)["total"]
    until("the control", lambda: remove(order)["total"] == PARTS)
    expect(repeated == PARTS, f"the repeat says that {repeated} parts were written off, of {PARTS}")
