"""Any token can save a job under the key `KEY/history`. The history of the job KEY must still be given."""

from ..rig import Cluster, expect, need

CORES, SECONDS = 1, 1


def test() -> None:
    (node,) = Cluster(1).replicas
    node.save("invoice", queue="theirs")
    need(node.read("/v1/jobs/invoice/history").get("events"), "the control has no history")
    node.save("invoice%2Fhistory", queue="mine")
    expect(
        node.call("GET", "/v1/jobs/invoice/history")[0] == 200,
        "a job's history is refused because of another job's key",
    )
