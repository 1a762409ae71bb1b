"""A batch that waits for its jobs takes over a second to send. At its deadline, each saved job must have its state."""

from concurrent.futures import ThreadPoolExecutor

import gavel

from ..rig import Cluster, expect, limit, need, until

CORES, SECONDS = 1, 13
JOBS = 300


def send(node):
    client = gavel.Client(node.address)
    client.get_queue("default")
    jobs = [gavel.JobSpec("default", b"x" * 50_000, key=f"job-{n}") for n in range(JOBS)]
    try:
        return client.enqueue_many(jobs, wait="finished", deadline=12)
    except gavel.BatchError as error:
        return error.results


def test():
    (node,) = Cluster(1).replicas
    limit("100mbit", f"ip daddr {node.ip}")
    batch = ThreadPoolExecutor().submit(send, node)
    until("every job to be saved", lambda: batch.done() or node.read("/v1/queues/default").get("ready") == JOBS)
    need(not batch.done(), "the batch ended before its jobs were seen to be saved")
    codes = [it.code for it in batch.result() if isinstance(it, gavel.Error)]
    expect(not codes, f"{len(codes)} jobs that were saved long before the deadline are {', '.join(set(codes))}")
