"""After the backup, failed at-most-once jobs are retried and run, and a queue's waiting jobs are cancelled.
After the restore, each request is resent with its timed `Idempotency-Key`, around `reopen`. None may take effect.

The control sends each under a new key."""

import secrets
import time
import uuid

from ..rig import Cluster, expect, gavel, need, stated_time
from ..rig.restores import back_up, listed, run_all, take

CORES, SECONDS = 2, 20
REQUESTS = [
    ("/v1/bulk/retry", {"state": "failed", "prefix": "many"}),
    ("/v1/jobs/one/retry", {}),
    ("/v1/bulk/cancel", {"state": "waiting", "queue": "later"}),
]


def timed_key() -> str:
    return str(uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | 2 << 62 | secrets.randbits(62)))


def send_all(node, key: str) -> list[int]:
    return [node.call("POST", path, body, headers={"Idempotency-Key": key})[0] for path, body in REQUESTS]


def test():
    cluster = Cluster(3)
    first = cluster.replicas[0]
    for key in ("many", "one"):
        first.save(key, at_most_once=True)
        status, answer = first.call("POST", f"/v1/jobs/{key}/fail", {"token": take(first)["token"], "error": "no"})
        need(status == 200, f"a failure got {answer}")
    first.save("delayed", queue="later", delay_ms=3_600_000)
    back_up(cluster)
    request = timed_key()
    need(send_all(first, request) == [200] * 3, "the lost cluster refused a request")
    need(len(run_all(first)) == 2, "the retries did not run in the lost cluster")

    for replica in cluster.replicas:
        replica.wipe()
    place = ["--data", first.data, "--witness", first.witness, "--name", first.name, "--peers", cluster.peers]
    gavel("cluster", "restore", "backup", *place, *stated_time())
    for replica in cluster.replicas:
        replica.start()
    cluster.await_ready(cluster.replicas)
    answers = send_all(first, request)
    cluster.reopen()
    first.save("newer", queue="later")
    answers += send_all(first, request)

    expect(not listed(first, "waiting"), f"a resent retry made its job again; the answers were {answers}")
    expect("newer" in listed(first, "waiting", "later"), "a resent cancellation took a newer job")
    expect(answers == [410] * 6, f"the copies got {answers}")
    need(send_all(first, timed_key()) == [200] * 3, "a new request was refused")
    need(len(listed(first, "waiting")) == 2 and not listed(first, "waiting", "later"), "a new request did nothing")
