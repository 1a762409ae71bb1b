"""Three dead shards are sent transactions with jobs until those are refused. A job that names no shard must be taken.

The control is the same job before the shards die.
"""

from ..rig import Cluster, expect, in_parallel, need

CORES, SECONDS = 1, 5
PAYLOAD = "x" * 50_000


def test():
    cluster = Cluster(1, "--backlog-mib", 64)
    (node,) = cluster.replicas
    shards = [cluster.shard(f"s{n}") for n in range(3)]
    cluster.echo_worker()
    node.save("control", PAYLOAD, wait="finished")
    for shard in shards:
        shard.kill()

    def order(n):
        parts, jobs = {f"s{n % 3}": {"item": f"i{n}", "add": 1}}, [{"queue": "default", "payload": PAYLOAD}]
        return node.transact(f"order-{n}", parts, "saved", jobs=jobs, vote_timeout_ms=600_000)[0]

    statuses = in_parallel(order, range(1000))
    need(100 < statuses.count(200) < 1000, "the dead shards' transactions did not reach their limit")
    status, answer = node.submit("plain", PAYLOAD)
    expect(status == 200, f"a job for an empty queue got {answer.get('code')}")
