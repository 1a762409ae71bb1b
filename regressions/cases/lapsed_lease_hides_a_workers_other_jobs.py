"""A worker over HTTP dies with two jobs. Earlier, a third job's lease had run out while the worker lived.

Neither of the two may be charged for the loss. In the control, the third job was completed instead.
"""

from ..rig import Cluster, expect, need, now, until

CORES, SECONDS = 1, 8


def fate_of_the_bystander(node, queue, has_lapse):
    def start(name, lease_ms, **options):
        node.save(f"{queue}-{name}", queue=queue, **options)
        take = {"worker": queue, "request": str(now()), "lease_ms": lease_ms}
        _, job = node.call("POST", f"/v1/queues/{queue}/take?wait_ms=5000", take)
        need(job.get("key") == f"{queue}-{name}", job)
        return job

    def report(call, job):
        need(node.call("POST", f"/v1/jobs/{job['key']}/{call}", {"token": job["token"]})[0] == 200, f"no {call}")

    def end_of(job):
        until("an attempt to end", lambda: node.job(job["key"])["state"] != "running")
        return node.job(job["key"])["state"]

    long, third = start("long", 6000), start("third", 1000)
    if not has_lapse:
        report("complete", third)
    end_of(third)
    bystander = start("bystander", 2000, max_attempts=1, priority=1)
    report("heartbeat", long)
    return end_of(bystander)


def test():
    (node,) = Cluster(1).replicas
    need(fate_of_the_bystander(node, "control", has_lapse=False) == "waiting", "the control was charged")
    state = fate_of_the_bystander(node, "lapse", has_lapse=True)
    expect(state == "waiting", f"a job that was lost beside another was charged, and is {state}")
