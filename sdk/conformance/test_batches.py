"""A batch's calls are independent, and each follows the rules for a lone one."""

from collections import Counter

import gavel
from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import Cluster, Json, Proxy, Sdk, Stream, until

WINDOW = 4096


def jobs(name: str, count: int, payload: object = 1) -> list[Json]:
    return [{"key": f"{name}-{number}", "queue": name, "payload": payload} for number in range(count)]


def fates(answer: Json) -> list[str]:
    return [result.get("state") or result["code"] for result in answer["results"]]


def test_each_call_has_its_own_key_and_result(sdk: Sdk, control: gavel.Client, name: str) -> None:
    client = sdk.client()
    control.enqueue(name, 1, key=f"{name}-0")
    control.enqueue(name, 2, key=f"{name}-1")
    keyless = {"queue": name, "payload": 1}
    calls = [*jobs(name, 3), keyless, keyless, keyless | {"key": ""}, keyless | {"payload": "x" * (5 << 20)}]
    answer = client.call("batch", each="enqueue", calls=calls, wait="saved")
    assert fates(answer) == ["waiting", "key_reused", "waiting", "waiting", "waiting", "invalid", "too_large"]
    assert [result.get("duplicate") for result in answer["results"][:5]] == [True, None, False, False, False]

    keys = [{"key": result["key"]} for result in answer["results"][2:5]]
    read = client.call("batch", each="get_job", calls=[*keys, {"key": name}], wait="saved")
    assert fates(read) == ["waiting"] * 3 + ["not_found"]
    assert fates(client.call("batch", each="enqueue", calls=[], wait="saved")) == []

    parts = [[{"shard": "shard-0", "payload": {"item": name, "add": add}}] for add in (1, -5)]
    decided = client.call("batch", each="transact", calls=[{"parts": each} for each in parts], wait="decided")
    keys = [{"key": result["key"]} for result in decided["results"]]
    read = client.call("batch", each="get_transaction", calls=keys, wait="applied")
    assert fates(decided) == fates(read) == ["committed", "aborted"]


def test_a_result_comes_when_it_is_ready(sdk: Sdk, control: gavel.Client, name: str) -> None:
    client = sdk.client()
    keys = [control.enqueue(name).key for _ in range(3)]
    number = client.send("batch", each="get_job", calls=[{"key": key} for key in keys], wait="finished")
    for key in reversed(keys):
        control.cancel_job(key)
        client.until_said("came", key)
    assert [result["key"] for result in client.answer(number)["results"]] == keys
    assert client.said("came") == keys[::-1]


def test_a_batch_larger_than_its_window_is_sent_in_order(sdk: Sdk, proxy: Proxy, name: str) -> None:
    calls = [{"key": f"{name}-{number}"} for number in range(WINDOW + 500)]
    assert set(fates(sdk.client().call("batch", each="get_job", calls=calls, wait="saved"))) == {"not_found"}
    assert list(dict.fromkeys(sent.key for sent in proxy.sent("get_job"))) == [call["key"] for call in calls]


def test_at_the_deadline_only_the_calls_that_were_sent_are_in_doubt(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client = sdk.client()
    client.call("get_job", key=name)
    proxy.on_request = lambda stream, request: request.HasField("hello")
    # The fifth fills the window.
    answer = client.call("batch", each="enqueue", calls=jobs(name, 7, "x" * 900_000), wait="saved", deadline_ms=3000)
    assert [result["kind"] for result in answer["results"]] == ["unknown"] * 5 + ["refused"] * 2
    assert [sent.job.key for sent in proxy.sent("submit_job")] == [result["key"] for result in answer["results"][:5]]


def test_a_batch_that_waits_for_its_jobs_keeps_to_the_window(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client = sdk.client()
    client.call("get_job", key=name)
    proxy.on_request = lambda stream, request: request.HasField("hello")
    answer = client.call("batch", each="enqueue", calls=jobs(name, 7, "x" * 900_000), wait="finished", deadline_ms=3000)
    assert [result["kind"] for result in answer["results"]] == ["unknown"] * 5 + ["refused"] * 2

    keys = [{"key": f"{name}-{number}"} for number in range(WINDOW + 500)]
    client.call("batch", each="get_job", calls=keys, wait="finished", deadline_ms=2000)
    assert len({sent.key for sent in proxy.sent("get_job")} - {name}) <= WINDOW


def test_a_job_that_was_saved_has_its_state_although_its_wait_brings_none(sdk: Sdk, proxy: Proxy, name: str) -> None:
    proxy.on_request = lambda _, request: types.JOB_WAIT_FINISHED not in (request.submit_job.wait, request.get_job.wait)
    answer = sdk.client().call("batch", each="enqueue", calls=jobs(name, 3), wait="finished", deadline_ms=5000)
    assert fates(answer) == ["waiting"] * 3


def test_a_batch_that_waits_still_says_which_jobs_are_duplicates(sdk: Sdk, control: gavel.Client, name: str) -> None:
    client, calls = sdk.client(), jobs(name, 2, {"text": "done"})
    control.enqueue(name, {"text": "done"}, key=f"{name}-0")
    number = client.send("batch", each="enqueue", calls=calls, wait="finished")
    until("both are saved", lambda: control.get_queue(name).ready == 2)
    sdk.worker()
    results = client.answer(number)["results"]
    assert [(result["state"], result["duplicate"]) for result in results] == [("succeeded", True), ("succeeded", False)]


def test_each_call_has_its_own_retries_and_doubt(sdk: Sdk, proxy: Proxy, name: str) -> None:
    scripts = [[], ["overloaded", "outcome_unknown"], ["no_quorum", "invalid"], ["outcome_unknown", "invalid"]]
    remaining = {f"{name}-{number}": script for number, script in enumerate(scripts)}

    def meddle(stream: Stream, request: pb.Request) -> bool:
        if not (script := remaining.get(request.submit_job.job.key)):
            return True
        stream.inject(pb.Reply(id=request.id, problem=types.Problem(code=f"CODE_{script.pop(0).upper()}")))
        return False

    proxy.on_request = meddle
    answer = sdk.client().call("batch", each="enqueue", calls=jobs(name, 4), wait="saved")
    assert fates(answer) == ["waiting", "waiting", "invalid", "outcome_unknown"]
    assert list(Counter(sent.job.key for sent in proxy.sent("submit_job")).values()) == [1, 3, 2, 2]


def test_batches_take_effect_once_through_failovers(sdk: Sdk, cluster: Cluster, name: str) -> None:
    client, size, applied = sdk.client(cluster.endpoints), 2000, 0
    parts = [{"shard": shard, "payload": {"item": name, "add": 1}} for shard in ("shard-0", "shard-1")]

    def has_begun() -> bool:
        return cluster.stock("shard-0", name) != (applied, 0)

    for _ in range(3):
        number = client.send("batch", each="transact", calls=[{"parts": parts}] * size, wait="applied")
        until("the batch has begun", has_begun)
        with cluster.killed(cluster.leader()):
            results = client.answer(number)["results"]
        assert {(result.get("state"), result.get("applied")) for result in results} == {("committed", True)}
        applied += size
        assert cluster.stock("shard-0", name) == cluster.stock("shard-1", name) == (applied, 0)
