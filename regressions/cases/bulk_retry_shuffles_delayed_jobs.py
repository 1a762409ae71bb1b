"""A transaction's jobs share a concurrency key and a delay, and are lost when its shard is removed.

One bulk call retries them before they are due, and they must keep their order. The control's jobs have no delay.
"""

import signal

from ..rig import Cluster, expect, need, now, until

CORES, SECONDS = 1, 7
STEPS, ADD_ONE = list(range(30)), {"item": "sku", "add": 1}


def jobs_on(queue, **options):
    return [{"queue": queue, "payload": step, "concurrency_key": queue} | options for step in STEPS]


def retry_and_run(node, queue):
    """The payloads, in the order in which their jobs start."""
    _, answer = node.call("POST", "/v1/bulk/retry", {"state": "lost", "queue": queue})
    need(answer.get("changed") == len(STEPS), answer)
    order = []
    for _ in STEPS:
        status, job = node.call("POST", f"/v1/queues/{queue}/take?wait_ms=8000", {"worker": "w", "request": str(now())})
        need(status == 200, f"a take got {status}")
        need(node.call("POST", f"/v1/jobs/{job['key']}/complete", {"token": job["token"]})[0] == 200, "no ending")
        order.append(job["payload"])
    return order


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas
    gone, late = cluster.shard("gone"), cluster.shard("late")
    late.send_signal(signal.SIGSTOP)
    jobs = jobs_on("delayed", delay_ms=5000) + jobs_on("prompt")
    node.transact("parcel", {"gone": ADD_ONE, "late": ADD_ONE}, "saved", jobs=jobs)
    until("the first shard's vote", lambda: node.read("/v1/transactions/parcel")["parts"][0]["vote"])
    gone.kill()
    late.send_signal(signal.SIGCONT)
    word = until("the commit", lambda: node.call("DELETE", "/v1/shards/gone?dry_run=true")[1].get("write_off"))
    need(node.call("DELETE", f"/v1/shards/gone?write_off={word}")[0] == 200, "the shard was not removed")

    order = retry_and_run(node, "delayed")
    need(retry_and_run(node, "prompt") == STEPS, "the control is out of order")
    expect(order == STEPS, f"a bulk retry ran one concurrency key's jobs in the order {order}")
