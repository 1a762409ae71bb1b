"""A traceparent goes from the client to every shard and worker that has a share in the work."""

import gavel
from rig import Agent, Cluster, Json, Sdk, until


def trace(number: int) -> str:
    return f"00-{number:032x}-{number:016x}-01"


def seen(agent: Agent, step: str, key: str) -> str:
    return str(agent.until_said(step, key)["traceparent"])


def joined(shard: Agent, control: gavel.Client, name: str) -> Agent:
    assert control.transact(gavel.Part(name, {}), wait="applied").committed
    return shard


def part(shard: str, **payload: object) -> Json:
    return {"shard": shard, "payload": payload}


def test_it_reaches_every_step_and_every_job(sdk: Sdk, control: gavel.Client, name: str) -> None:
    client, shard, worker = sdk.client(), joined(sdk.shard(), control, name), sdk.worker()
    jobs = [
        {"queue": name, "payload": {"do": "finish", "text": "", "parts": [part(name)]}},
        {"queue": name, "payload": {"text": ""}, "traceparent": trace(2)},
    ]
    order = client.call("transact", parts=[part(name)], jobs=jobs, traceparent=trace(1), wait="applied")
    assert [seen(shard, step, order["key"]) for step in ("prepare", "commit")] == [trace(1)] * 2
    assert [seen(worker, "started", job) for job in order["jobs"]] == [trace(1), trace(2)]
    assert control.get_job(order["jobs"][0], wait="finished").state == "succeeded"
    finish = shard.said("prepare")[-1]
    assert finish != order["key"] and seen(shard, "commit", finish) == trace(1)

    refused = client.call("transact", parts=[part(name), part(name, refuse="no")], traceparent=trace(3))
    assert seen(shard, "abort", refused["key"]) == trace(3)


def test_a_retry_may_have_another_and_every_attempt_has_the_first(sdk: Sdk, control: gavel.Client, name: str) -> None:
    client = sdk.client()
    job: Json = {"key": name, "queue": name, "payload": {"do": "fail", "text": ""}, "max_attempts": 2, "backoff_ms": 1}
    assert [client.call("enqueue", **job, traceparent=trace(n))["duplicate"] for n in (1, 2)] == [False, True]
    worker = sdk.worker()
    assert control.get_job(name, wait="finished").state == "failed"
    assert worker.said("traceparent") == [trace(1)] * 2
    assert client.call("enqueue", **job, traceparent=trace(3))["duplicate"]


def test_a_retry_of_a_transaction_may_give_its_job_another(sdk: Sdk, name: str) -> None:
    client = sdk.client()

    def order(traceparent: str) -> Json:
        job = {"queue": name, "payload": {"text": ""}, "traceparent": traceparent}
        return client.call("transact", key=name, parts=[part("shard-0", item=name, add=1)], jobs=[job])

    assert [order(each).get("duplicate") for each in (trace(1), trace(2), "")] == [False, True, True]
    assert seen(sdk.worker(), "started", f"{name}.job-0") == trace(1)


def test_an_invalid_one_is_ignored(sdk: Sdk, name: str) -> None:
    client, worker = sdk.client(), sdk.worker()
    for invalid in "", "nonsense é", trace(0), trace(0xA).upper():
        job = client.call("enqueue", queue=name, payload={"text": ""}, traceparent=invalid)
        assert seen(worker, "started", job["key"]) == ""


def test_it_outlives_the_leader_and_the_shards_process(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, name: str
) -> None:
    """One shard votes before the failover and hears the decision in a new process; the other votes only after it."""
    early, late = f"{name}-early", name
    first = joined(sdk.shard(name=early, disk=early, endpoints=cluster.endpoints), control, early)
    joined(sdk.shard(endpoints=cluster.endpoints), control, late).kill()
    order = sdk.client(cluster.endpoints).call(
        "transact",
        parts=[part(early), part(late)],
        jobs=[{"queue": name, "payload": {"text": ""}}],
        traceparent=trace(1),
        wait="saved",
    )
    assert seen(first, "prepare", order["key"]) == trace(1)
    until("it has voted", lambda: control.get_transaction(order["key"]).votes[0].yes)
    first.kill()
    epoch = control.get_transaction(order["key"]).epoch

    with cluster.killed(cluster.leader()):
        shards = [
            sdk.shard(name=early, disk=early, endpoints=cluster.endpoints),
            sdk.shard(endpoints=cluster.endpoints),
        ]
        assert seen(shards[1], "prepare", order["key"]) == trace(1)
        assert [seen(shard, "commit", order["key"]) for shard in shards] == [trace(1)] * 2
        assert seen(sdk.worker(endpoints=cluster.endpoints), "started", order["jobs"][0]) == trace(1)
        assert control.get_transaction(order["key"]).epoch > epoch
