"""One SDK's client, workers and shard together, under load and with no proxy, while leaders and participants fail."""

import signal
import time

import gavel
from rig import LEASE, PATIENCE, Cluster, Sdk, until
from rig.marks import pauses_replicas

ORDERS_PER_SECOND = 100


@pauses_replicas
def test_every_order_takes_effect_once(sdk: Sdk, cluster: Cluster, control: gavel.Client, name: str) -> None:
    client, shard = sdk.client(cluster.endpoints), sdk.shard(endpoints=cluster.endpoints)
    workers = [sdk.worker(worker, cluster.endpoints) for worker in ("steady", "sleepy")]

    def counter() -> list[int]:
        return list(control.transact(gavel.Part(name, {}), wait="applied").votes[0].json())

    until("the shard has joined", counter)
    ship = {"do": "finish", "text": "shipped", "parts": [{"shard": "shard-1", "payload": {"item": name, "add": 1}}]}
    parts = [{"shard": name, "payload": {"add": 1}}, {"shard": "shard-0", "payload": {"item": name, "add": 1}}]
    jobs = [{"queue": name, "payload": ship, "backoff_ms": 1}]
    calls = []

    def order_for(seconds: float) -> None:
        for _ in range(int(seconds * ORDERS_PER_SECOND)):
            calls.append(client.send("transact", parts=parts, jobs=jobs, wait="decided"))
            time.sleep(1 / ORDERS_PER_SECOND)

    order_for(0.3)
    while not all(worker.events for worker in workers):
        assert len(calls) < PATIENCE * ORDERS_PER_SECOND, "a worker never started"
        order_for(0.1)
    with cluster.paused(cluster.leader()):
        order_for(1)
        client.answer(calls[-1])
    assert f"{name}-sleepy" in cluster.workers()
    workers[1].process.send_signal(signal.SIGSTOP)
    with cluster.killed(cluster.leader()):
        order_for(0.5)
        shard.kill()
        sdk.shard(endpoints=cluster.endpoints)
        order_for(1.25 * LEASE)
        # The election has renewed its lease.
        give_up_at = time.monotonic() + PATIENCE
        while f"{name}-sleepy" in cluster.workers():
            assert time.monotonic() < give_up_at, "the pause must cost the worker its lease"
            order_for(0.2)
    workers[1].process.send_signal(signal.SIGCONT)
    order_for(0.3)

    outcomes = [client.answer(call) for call in calls]
    assert {outcome.get("state") for outcome in outcomes} == {"committed"}
    assert len({outcome["key"] for outcome in outcomes}) == len(calls)
    assert {control.get_job(outcome["jobs"][0], wait="finished").json() for outcome in outcomes} == {"shipped"}

    control.transact(*(gavel.Part(f"shard-{n}", {"item": name, "add": 0}) for n in (0, 1)), wait="applied")
    assert [cluster.stock(f"shard-{n}", name) for n in (0, 1)] == [(len(calls), 0)] * 2
    assert counter() == [len(calls), 0]
    tokens = [token for worker in workers for token in worker.said("token")]
    assert len(tokens) == len(set(tokens))
