"""A gateway can send the replicas 10 Mbit/s. Twenty jobs of 1 MB must not cost a worker behind it its lease."""

import json
from pathlib import Path

from ..rig import Cluster, expect, gavel, holding_worker, limit, need, started, until

CORES, SECONDS = 1, 12


def test():
    cluster = Cluster(3, gateways=1)
    node, (gateway,) = cluster.replicas[0], cluster.gateways
    holding_worker(cluster, "bystander", "bystander", through=[gateway])
    node.save("held", queue="bystander", at_most_once=True)
    until("the job to start", lambda: started("bystander"))
    replicas = "{" + ",".join(replica.ip for replica in cluster.replicas) + "}"
    limit("10mbit", f"ip saddr {gateway.ip} ip daddr {replicas}", queue_packets=30)
    jobs = [{"key": f"upload-{number}", "queue": "unserved", "payload": "x" * 1_000_000} for number in range(20)]
    Path("jobs").write_text("\n".join(map(json.dumps, jobs)))
    batch = gavel("job", "batch", "jobs", "--timeout", "40s", *cluster.reach([gateway]), check=False)
    need('"waiting"' in batch.stdout, f"no upload got through: {batch.stdout}")
    state = node.job("held")["state"]
    expect(state == "running", f"other callers' uploads made a healthy worker's job {state}")
