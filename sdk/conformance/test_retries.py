"""How soon a refused call is sent again: `retry_after_ms`, and the retry budget of its process."""

import time
from collections import defaultdict
from collections.abc import Callable

import pytest

from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import Agent, Proxy, Sdk, Stream, until

BUDGET, REFILL_PER_SECOND = 64, 4


class Refuser:
    """Has the proxy answer jobs' submissions, and records when each try arrived."""

    def __init__(self, proxy: Proxy, fate: Callable[[str, int], str | None], retry_after_ms: int = 0) -> None:
        """`fate` takes a key and the number of its earlier tries. It gives a code, "hold", or None to pass."""
        self.tries: defaultdict[str, list[float]] = defaultdict(list)
        self._fate = fate
        self._retry_after_ms = retry_after_ms
        proxy.on_request = self._on_request

    def count(self) -> int:
        return sum(map(len, list(self.tries.values())))

    def _on_request(self, stream: Stream, request: pb.Request) -> bool:
        if not request.HasField("submit_job"):
            return True
        key = request.submit_job.job.key
        fate = self._fate(key, len(self.tries[key]))
        self.tries[key].append(time.monotonic())
        if fate and fate != "hold":
            problem = types.Problem(code=f"CODE_{fate.upper()}", retry_after_ms=self._retry_after_ms)
            stream.inject(pb.Reply(id=request.id, problem=problem))
        return fate is None


def enqueue(agent: Agent, prefix: str, count: int, **options: object) -> list[int]:
    return [agent.send("enqueue", key=f"{prefix}-{n}", queue="retries", payload=1, **options) for n in range(count)]


def outcomes(client: Agent, numbers: list[int]) -> set[str]:
    return {answer.get("state") or answer["code"] for answer in map(client.answer, numbers)}


@pytest.mark.parametrize("code", ["overloaded", "shard_unavailable"])
def test_retry_after_is_obeyed_with_jitter(sdk: Sdk, proxy: Proxy, name: str, code: str) -> None:
    refuser = Refuser(proxy, lambda key, earlier: None if earlier else code, retry_after_ms=1000)
    client = sdk.client()
    assert outcomes(client, enqueue(client, name, 30)) == {"waiting"}
    pauses = [second - first for first, second in refuser.tries.values()]
    assert min(pauses) >= 1 and max(pauses) - min(pauses) > 0.2


def test_a_call_that_cannot_wait_that_long_is_refused_at_once(sdk: Sdk, proxy: Proxy, name: str) -> None:
    refuser = Refuser(proxy, lambda key, earlier: "overloaded", retry_after_ms=2**32 - 1)
    client = sdk.client()
    assert outcomes(client, enqueue(client, name, 1, deadline_ms=3_600_000)) == {"overloaded"}
    assert refuser.count() == 1


def test_all_clients_of_a_process_share_one_budget_with_no_way_round_it(sdk: Sdk, proxy: Proxy, name: str) -> None:
    refuser = Refuser(proxy, lambda key, earlier: "overloaded")
    process, began = sdk.client(), time.monotonic()
    calls = [number for n in range(3) for number in enqueue(process, f"{name}-{n}", 60, client=n, deadline_ms=5000)]
    # A try that is in flight at its deadline has an unknown outcome.
    assert outcomes(process, calls) - {"outcome_unknown"} == {"overloaded"}
    retries = refuser.count() - len(calls)
    assert BUDGET < retries <= BUDGET + REFILL_PER_SECOND * (time.monotonic() - began)


def test_successes_pay_for_few_retries_that_are_refused_again(sdk: Sdk, proxy: Proxy, name: str) -> None:
    """With more, refusals take enough of a full cluster's time to keep it overloaded."""
    refuser = Refuser(proxy, lambda key, earlier: "overloaded" if "stuck" in key else None)
    client, began = sdk.client(), time.monotonic()
    enqueue(client, f"{name}-stuck", 200, deadline_ms=60_000)
    until("the budget is spent", lambda: refuser.count() >= 200 + BUDGET)
    for turn in range(10):
        assert outcomes(client, enqueue(client, f"{name}-{turn}", 20)) == {"waiting"}
        time.sleep(0.2)
    retries = refuser.count() - 400
    assert BUDGET + 200 / 8 < retries <= BUDGET + 200 / 4 + REFILL_PER_SECOND * (time.monotonic() - began)


def test_an_empty_budget_holds_up_only_retries_after_an_overload(sdk: Sdk, proxy: Proxy, name: str) -> None:
    """The refill alone would take 15 s to let the later calls past any one of these fates, and they have 10."""
    fates = ["no_quorum", "recovering", "outcome_unknown", "shard_unavailable", "conflict"]

    def fate(key: str, earlier: int) -> str | None:
        if "stuck" in key:
            return "overloaded"
        if earlier < len(fates):
            return fates[earlier]
        # Final, and no success, so it earns nothing.
        return "key_reused"

    refuser = Refuser(proxy, fate)
    client = sdk.client()
    enqueue(client, f"{name}-stuck", 100)
    until("the budget is spent", lambda: refuser.count() >= 100 + BUDGET)
    assert outcomes(client, enqueue(client, name, 60, deadline_ms=10_000)) == {"key_reused"}


def test_an_empty_budget_does_not_hold_up_calls_whose_stream_was_lost(sdk: Sdk, proxy: Proxy, name: str) -> None:
    def fate(key: str, earlier: int) -> str | None:
        if "stuck" in key:
            return "overloaded"
        return "key_reused" if earlier else "hold"

    refuser = Refuser(proxy, fate)
    client = sdk.client()
    enqueue(client, f"{name}-stuck", 100)
    until("the budget is spent", lambda: refuser.count() >= 100 + BUDGET)
    calls = enqueue(client, name, 60, deadline_ms=10_000)
    until("they are all in flight", lambda: len(refuser.tries) == 160)
    for stream in list(proxy.streams):
        stream.cut()
    assert outcomes(client, calls) == {"key_reused"}


@pytest.mark.parametrize("code", ["shard_unavailable", "conflict"])
def test_a_dead_shard_or_a_conflict_leaves_the_budget_to_others(sdk: Sdk, proxy: Proxy, name: str, code: str) -> None:
    def fate(key: str, earlier: int) -> str | None:
        if "stuck" in key:
            return code
        return "key_reused" if earlier else "overloaded"

    refuser = Refuser(proxy, fate)
    client = sdk.client()
    enqueue(client, f"{name}-stuck", 100)
    until("they have been retried", lambda: refuser.count() >= 300)
    assert outcomes(client, enqueue(client, name, 60, deadline_ms=10_000)) == {"key_reused"}


def test_calls_that_wait_for_a_full_queue_leave_a_token_for_newer_ones(sdk: Sdk, proxy: Proxy, name: str) -> None:
    def fate(key: str, earlier: int) -> str | None:
        return "overloaded" if "stuck" in key or not earlier else "key_reused"

    refuser = Refuser(proxy, fate)
    client = sdk.client()
    enqueue(client, f"{name}-stuck", 200)
    # Until the last has begun, some of them are new themselves, and may take the reserve.
    until("all have begun", lambda: len(refuser.tries) == 200)
    spent = max(refuser.count(), 200 + BUDGET)
    until("they have spent the budget and 3 s of its refill", lambda: refuser.count() >= spent + 12)
    assert outcomes(client, enqueue(client, name, 5, deadline_ms=2000)) == {"key_reused"}


@pytest.mark.parametrize("is_over", [True, False])
def test_a_batch_far_larger_than_the_budget_keeps_to_it(sdk: Sdk, proxy: Proxy, name: str, is_over: bool) -> None:
    refuser = Refuser(proxy, lambda key, earlier: None if is_over and earlier else "overloaded")
    calls = [{"key": f"{name}-{number}", "queue": name, "payload": 1} for number in range(600)]
    client, began = sdk.client(), time.monotonic()
    answer = client.call("batch", each="enqueue", calls=calls, wait="saved", deadline_ms=20_000 if is_over else 3000)
    fates = {result.get("state") or result["code"] for result in answer["results"]}
    if is_over:
        assert fates == {"waiting"}
    else:
        # A try that is in flight at its deadline has an unknown outcome.
        assert fates - {"outcome_unknown"} == {"overloaded"}
        assert BUDGET <= refuser.count() - len(calls) <= BUDGET + REFILL_PER_SECOND * (time.monotonic() - began)


def test_a_transaction_waits_for_a_shard_that_has_yet_to_join(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client = sdk.client()
    call = client.send("transact", parts=[{"shard": name, "payload": {"add": 1}}])
    until("it has been refused", lambda: proxy.received("problem"))
    sdk.shard()
    assert client.answer(call).get("state") == "committed"
