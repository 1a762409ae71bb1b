"""A named worker is cut off from its start, so another is started under its name. Then the first reaches the cluster.

The later one must keep its name and its job. In the control the first had a session before it was cut off.
"""

import time

from ..rig import Cluster, expect, heal, need, unplug, until

CORES, SECONDS = 1, 12


def slots_of(replica, name):
    return [worker["slots"] for worker in replica.read("/v1/workers")["workers"] if worker["name"] == name]


def job_of_successor(cluster, name, has_had_a_session):
    (replica,), (gateway,) = cluster.replicas, cluster.gateways

    def start(node, slots):
        flags = ["--queue", name, "--slots", slots, "--fixed-endpoints", "--", "sleep", "600"]
        return cluster.participant("worker", name, *flags, through=[node])

    if not has_had_a_session:
        unplug([gateway])
    first = start(gateway, slots=1)
    if has_had_a_session:
        until("its session", lambda: replica.read(f"/v1/queues/{name}")["workers"])
        unplug([gateway])
    time.sleep(2)
    second = start(replica, slots=2)
    until("the second to have the name", lambda: slots_of(replica, name) == [2])
    replica.save(name, queue=name, at_most_once=True)
    until("the job to start", lambda: replica.job(name)["state"] == "running")
    heal()
    until("one of them to stop", lambda: first.poll() is not None or second.poll() is not None)
    time.sleep(0.5)
    return replica.job(name)["state"]


def test():
    cluster = Cluster(1, gateways=1)
    need(job_of_successor(cluster, "control", has_had_a_session=True) == "running", "the control lost its job")
    state = job_of_successor(cluster, "packer", has_had_a_session=False)
    expect(state == "running", f"the earlier worker stopped the later one, whose job is {state}")
