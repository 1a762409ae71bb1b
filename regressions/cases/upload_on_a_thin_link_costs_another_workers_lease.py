"""A gateway can send the replicas 1 Mbit/s. A caller's job of 1 MB must not cost a worker behind it its lease.

The control has the same link the other way, and sends the job to another worker behind that gateway.
"""

import json
import time
from pathlib import Path

from ..rig import Cluster, expect, gavel, heal, holding_worker, limit, need, started, until, within

CORES, SECONDS = 1, 22
PAYLOAD = "x" * 1_000_000


def test():
    cluster = Cluster(3, gateways=1)
    node, (gateway,) = cluster.replicas[0], cluster.gateways
    for name in "bystander", "receiver":
        holding_worker(cluster, name, name, through=[gateway])
    node.save("held", queue="bystander", at_most_once=True)
    until("the job to start", lambda: started("bystander"))
    replicas = "{" + ",".join(replica.ip for replica in cluster.replicas) + "}"

    limit("1mbit", f"ip saddr {replicas} ip daddr {gateway.ip}", queue_packets=30)
    node.save("control", PAYLOAD, queue="receiver")
    within(12, lambda: started("receiver"))
    heal()
    until("the control's job to start", lambda: started("receiver"))
    need(node.job("held")["state"] == "running", "the control cost the lease")

    limit("1mbit", f"ip saddr {gateway.ip} ip daddr {replicas}", queue_packets=30)
    Path("payload").write_text(json.dumps(PAYLOAD))
    flags = ["--queue", "unserved", "--payload", "@payload", "--timeout", "15s", *cluster.reach([gateway])]
    gavel("job", "submit", "upload", *flags, check=False)
    time.sleep(1)
    state = node.job("held")["state"]
    expect(state == "running", f"another caller's upload made a healthy worker's job {state}")
