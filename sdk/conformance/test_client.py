"""Calls: what they send, how they fail, and when they are sent again."""

import time
import uuid

import gavel
from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import Cluster, Json, Proxy, Sdk, Stream, until


def movement(item: str, *amounts: int) -> list[Json]:
    return [{"shard": f"shard-{n}", "payload": {"item": item, "add": add}} for n, add in enumerate(amounts)]


def refuse(stream: Stream, request: pb.Request, code: str) -> bool:
    stream.inject(pb.Reply(id=request.id, problem=types.Problem(code=code, detail="says the proxy")))
    return False


def failure(answer: Json) -> tuple[object, object]:
    return answer.get("code"), answer.get("kind")


def test_a_transaction_commits_once_or_aborts_with_a_reason(sdk: Sdk, cluster: Cluster, name: str) -> None:
    client = sdk.client()
    order = {"key": name, "parts": movement(name, 5, 7), "jobs": [{"queue": name, "payload": 1}], "wait": "applied"}
    first, repeat = client.call("transact", **order), client.call("transact", **order)
    assert (first["state"], first["applied"], first["duplicate"]) == ("committed", True, False)
    assert (repeat["state"], repeat["duplicate"], repeat["jobs"]) == ("committed", True, [f"{name}.job-0"])
    assert client.call("get_job", key=f"{name}.job-0")["state"] == "waiting"

    aborted = client.call("transact", parts=movement(name, -1, -8), wait="decided")
    assert aborted["state"] == "aborted" and "shard-1" in aborted["reason"]
    assert client.call("get_transaction", key=aborted["key"], wait="applied")["applied"]
    assert [cluster.stock(shard, name) for shard in ("shard-0", "shard-1")] == [(5, 0), (7, 0)]

    made = uuid.UUID(aborted["key"])
    assert made.version == 7 and abs((made.int >> 80) / 1000 - time.time()) < 60


def test_an_abort_says_whether_a_new_key_may_succeed(sdk: Sdk, name: str) -> None:
    client = sdk.client()
    sdk.shard()
    empty = [{"shard": name, "payload": {}}]
    until("the shard serves", lambda: client.call("transact", parts=empty, wait="applied").get("applied"))
    for reason, retryable in (("never", False), ("not now", True)):
        aborted = client.call("transact", parts=[{"shard": name, "payload": {"refuse": reason}}], wait="applied")
        assert (aborted["state"], aborted["retryable"]) == ("aborted", retryable)


def test_a_restarted_client_may_send_other_traces_relative_times_and_formatting(
    sdk: Sdk, cluster: Cluster, control: gavel.Client, name: str
) -> None:
    formatted = gavel.Part("shard-0", f'{{ "item": "{name}",\n  "add": 1 }}'.encode())
    shipment = gavel.JobSpec(name, b'{"b": "\\u00e9", "a": "<"}', delay=60)
    assert control.transact(formatted, key=name, jobs=[shipment]).committed

    def retry(number: int, **changes: object) -> Json:
        trace = f"00-{number:032x}-{number:016x}-01"
        job = {"queue": name, "payload": {"a": "<", "b": "é"}, "traceparent": trace, "delay_ms": number} | changes
        order: Json = {"parts": movement(name, 1), "jobs": [job], "vote_timeout_ms": number, "wait": "applied"}
        return sdk.client().call("transact", key=name, traceparent=trace, **order)

    assert [retry(number).get("duplicate") for number in (1, 2)] == [True, True]
    assert failure(retry(3, priority=1)) == ("key_reused", "refused")
    assert cluster.stock("shard-0", name) == (1, 0)


def test_every_option_reaches_the_replica_and_a_wait_ends_with_the_state_so_far(
    sdk: Sdk, proxy: Proxy, name: str
) -> None:
    client = sdk.client()
    full: Json = {"priority": -3, "delay_ms": 500, "timeout_ms": 1500, "max_attempts": 4, "backoff_ms": 250}
    jobs = [{"key": name, "queue": name, "payload": {"b": "é", "a": [1]}} | full, {"queue": name, "payload": 1}]
    jobs[1]["at_most_once"] = True
    client.call("transact", parts=movement(name, 1), jobs=jobs, vote_timeout_ms=20_000, wait="decided")
    sent = proxy.sent("submit_transaction")[0].transaction
    assert sent.vote_timeout_ms == 20_000
    assert list(sent.jobs) == [
        types.JobSpec(key=name, queue=name, payload='{"a":[1],"b":"é"}'.encode(), **full),
        types.JobSpec(queue=name, payload=b"1", at_most_once=True),
    ]
    assert client.call("get_job", key=name, wait="finished", deadline_ms=600)["state"] == "waiting"
    assert client.call("cancel_job", key=name)["state"] == "cancelled"


def test_errors_are_typed_and_none_breaks_the_stream(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client = sdk.client()
    assert client.call("enqueue", key=name, queue=name, payload=1)["state"] == "waiting"
    streams = len(proxy.streams)
    assert failure(client.call("enqueue", key=name, queue=name, payload=2)) == ("key_reused", "refused")
    assert failure(client.call("enqueue", queue="", payload=1)) == ("invalid", "refused")
    for size in 2 << 20, 5 << 20:
        assert failure(client.call("enqueue", queue=name, payload="x" * size)) == ("too_large", "refused")
    assert failure(client.call("get_transaction", key=name)) == ("not_found", "other")
    a_day_ago = f"{int((time.time() - 86_400) * 1000):012x}"
    old = f"{a_day_ago[:8]}-{a_day_ago[8:]}-7000-8000-000000000000"
    until("the key is too old", lambda: client.call("get_job", key=old)["code"] == "key_expired")
    assert failure(client.call("enqueue", key=old, queue=name, payload=1)) == ("key_expired", "other")
    assert len(proxy.streams) == streams


def test_after_a_dropped_reply_the_same_key_is_sent_again(sdk: Sdk, cluster: Cluster, proxy: Proxy, name: str) -> None:
    def drop_the_first(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if reply.HasField("transaction") and len(proxy.sent("submit_transaction")) == 1:
            stream.cut()
        return [reply]

    proxy.on_reply = drop_the_first
    outcome = sdk.client().call("transact", parts=movement(name, 1), wait="applied")
    assert (outcome["state"], outcome["duplicate"]) == ("committed", True)
    assert [sent.transaction.key for sent in proxy.sent("submit_transaction")] == [outcome["key"]] * 2
    assert cluster.stock("shard-0", name) == (1, 0)


def test_a_refusal_is_definite_only_if_no_try_went_unanswered(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client = sdk.client()
    client.call("get_job", key=name)

    # The last refusal is for good, so that the call's end is not left to a race with its deadline.
    def answer_in_turn(*fates: str) -> Json:
        remaining = list(fates)

        def meddle(stream: Stream, request: pb.Request) -> bool:
            if request.HasField("hello"):
                return True
            if (fate := remaining.pop(0)) != "cut":
                return refuse(stream, request, f"CODE_{fate.upper()}")
            stream.cut()
            return False

        proxy.on_request = meddle
        answer = client.call("enqueue", queue=name, payload=1)
        assert not remaining and answer["key"] == proxy.sent("submit_job")[-1].job.key
        return answer

    passing = "no_quorum", "recovering", "shard_unavailable", "overloaded", "conflict"
    assert failure(answer_in_turn(*passing, "invalid")) == ("invalid", "refused")
    assert failure(answer_in_turn("cut", "no_quorum", "invalid")) == ("outcome_unknown", "unknown")
    assert failure(answer_in_turn("outcome_unknown", "invalid")) == ("outcome_unknown", "unknown")
    assert failure(answer_in_turn("cut", "key_reused")) == ("key_reused", "refused")

    proxy.on_request = lambda stream, request: request.HasField("hello")
    assert failure(client.call("enqueue", queue=name, payload=1, deadline_ms=500)) == ("outcome_unknown", "unknown")


def test_a_request_that_was_never_sent_is_refused(sdk: Sdk, name: str) -> None:
    nobody, stranger = sdk.client(["127.0.0.1:1"]), sdk.client(cluster="another")
    assert failure(nobody.call("enqueue", queue=name, payload=1, deadline_ms=200)) == ("no_quorum", "refused")
    assert failure(stranger.call("enqueue", queue=name, payload=1)) == ("invalid", "refused")


def test_retries_do_not_sustain_an_overload(sdk: Sdk, proxy: Proxy, name: str) -> None:
    calls, saved_retries, spell = 120, 64, 0.9
    refused_at: list[float] = []

    def overload_for_a_spell(stream: Stream, request: pb.Request) -> bool:
        if not request.HasField("submit_job") or (refused_at and time.monotonic() > refused_at[0] + spell):
            return True
        refused_at.append(time.monotonic())
        return refuse(stream, request, "CODE_OVERLOADED")

    proxy.on_request = overload_for_a_spell
    client = sdk.client()
    numbers = [client.send("enqueue", queue=name, payload=1) for _ in range(calls)]
    until("a call is refused", lambda: refused_at)
    assert {client.answer(number).get("state") for number in numbers} == {"waiting"}
    probes = spell / 0.25 + 1
    assert len(refused_at) <= calls + saved_retries + probes


def test_a_key_that_is_given_but_empty_is_refused(sdk: Sdk, name: str) -> None:
    client, parts = sdk.client(), [{"shard": "shard-0", "payload": {"item": name, "add": 1}}]
    for answer in (
        client.call("enqueue", key="", queue=name),
        client.call("transact", key="", parts=parts),
        client.call("transact", key=name, parts=parts, jobs=[{"key": "", "queue": name}]),
    ):
        assert (answer.get("code"), answer.get("kind")) == ("invalid", "refused"), answer
