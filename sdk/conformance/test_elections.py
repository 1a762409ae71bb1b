"""Elections in a row, under the default timeouts, which most tests lengthen so as to have none."""

import gavel
from rig import Cluster, Sdk, until
from rig.marks import pauses_replicas

ELECTIONS, ORDERS = 4, 20


@pauses_replicas
def test_elections_repeat_no_order_and_cost_no_job_an_attempt(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, name: str
) -> None:
    # Timed: a worker that is kept from running loses its lease.
    client, worker = sdk.client(cluster.endpoints), sdk.worker(endpoints=cluster.endpoints)
    sdk.shard(endpoints=cluster.endpoints)

    def counter() -> list[int]:
        return list(control.transact(gavel.Part(name, {}), wait="applied").votes[0].json())

    until("the shard has joined", counter)
    order = {"parts": [{"shard": name, "payload": {"add": 1}}], "jobs": [{"queue": name, "payload": {"text": ""}}]}
    outcomes = [client.call("transact", **order, wait="decided")]
    until("the worker has started", lambda: worker.said("started"))
    for _ in range(ELECTIONS):
        calls = [client.send("transact", **order, wait="decided") for _ in range(ORDERS)]
        with cluster.paused(cluster.leader()):
            # Only a new leader can answer this.
            outcomes.append(client.call("transact", **order, wait="decided"))
        outcomes += map(client.answer, calls)

    assert {outcome.get("state") for outcome in outcomes} == {"committed"}
    jobs = [control.get_job(outcome["jobs"][0], wait="finished") for outcome in outcomes]
    assert {(job.state, job.attempts) for job in jobs} == {("succeeded", 1)}
    assert sorted(worker.said("started")) == sorted(job.key for job in jobs)
    assert counter() == [len(outcomes), 0]
