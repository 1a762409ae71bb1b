"""A token for one queue leaves a job waiting there. Its concurrency key must not hold up a job of another queue.

The control is the same job once the first has been cancelled.
"""

from ..rig import Cluster, expect, gavel, need, until, within

CORES, SECONDS = 1, 3


def test():
    cluster = Cluster(1, is_secure=True)
    (node,) = cluster.replicas
    limited = ["--role", "client", "--name", "team", "--queue", "own", "--out", "team.token"]
    gavel("token", "create", *limited, "--authority", cluster.authority)
    reach = ["--endpoints", node.address, "--ca-file", cluster.authority / "ca.pem", "--token-file", "team.token"]
    gavel("job", "submit", "first", "--queue", "own", "--concurrency-key", "customer-1", *reach)
    cluster.echo_worker()
    until("the worker", lambda: node.status().get("workers"))
    node.save("second", concurrency_key="customer-1")
    has_run = within(2, lambda: node.job("second")["state"] == "succeeded")
    need(node.call("POST", "/v1/jobs/first/cancel")[0] == 200, "the first job was not cancelled")
    until("the control", lambda: node.job("second")["state"] == "succeeded")
    expect(has_run, "a job waits for the concurrency key of a job from a token for another queue")
