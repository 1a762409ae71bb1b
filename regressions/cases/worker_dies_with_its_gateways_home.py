"""A worker is killed during an outage in which its gateway's home died. Afterwards it must get no more jobs."""

import time

from ..rig import Cluster, expect, holding_worker, need, started, until

CORES, SECONDS = 2, 12


def test():
    cluster = Cluster(3, "--worker-lease", "60s", gateways=1)
    (gateway,) = cluster.gateways
    worker = holding_worker(cluster, "worker", "default", slots=2, through=[gateway])
    gateway.save("control", wait="started")
    until("the control", lambda: started("worker"))
    for node in cluster.replicas:
        node.kill()
    time.sleep(1)
    worker.kill()
    time.sleep(1)
    for node in cluster.replicas:
        node.start()
    gateway.save("proof-of-service", queue="unserved")
    time.sleep(3)
    gateway.save("later", at_most_once=True)
    time.sleep(1)
    state = gateway.job("later")["state"]
    need(state in ("waiting", "running"), f"the job is {state}")
    expect(state == "waiting", "a job was given to a worker whose connection had closed")
