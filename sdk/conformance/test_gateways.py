"""Real gateway processes, which are paused and restarted, and whose replicas fail behind them."""

import statistics
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

import gavel
from rig import BUILT, WITH_SHARDS, Cluster, Gateways, Proxy, Sdk, Stream, until
from rig.marks import pauses_replicas


@pytest.fixture
def gateways(cluster: Cluster) -> Iterator[Gateways]:
    gateways = Gateways(BUILT / "gavel", cluster, 3)
    yield gateways
    gateways.close()


@pytest.fixture
def proxy(gateways: Gateways) -> Iterator[Proxy]:
    proxy = Proxy(gateways.endpoints)
    yield proxy
    proxy.close()


def add_one(control: gavel.Client, shard: str) -> bool:
    return control.transact(gavel.Part(shard, {"add": 1})).committed


def streams_with_claims(proxy: Proxy) -> list[Stream]:
    return [stream for stream in proxy.streams if stream.sent("open_worker") or stream.sent("open_shard")]


@pytest.mark.parametrize("role", ["worker", "shard"])
def test_a_paused_gateway_costs_under_half_a_second(
    sdk: Sdk, gateways: Gateways, proxy: Proxy, control: gavel.Client, name: str, role: str
) -> None:
    if role == "shard" and sdk.language not in WITH_SHARDS:
        pytest.skip("it has no shard library")
    sdk.keepalive_timeout = None
    start = sdk.worker if role == "worker" else sdk.shard
    start()

    def time_work() -> float:
        began = time.monotonic()
        if role == "worker":
            job = control.enqueue(name, {"text": ""}, wait="finished")
            assert (job.state, job.attempts) == ("succeeded", 1)
        else:
            until("the shard votes", lambda: add_one(control, name))
        return time.monotonic() - began

    def cost_of_a_pause() -> float:
        time.sleep(1)  # A stream must last so long to reset the backoff.
        usual = time_work()
        with gateways.paused(streams_with_claims(proxy)[-1].gateway):
            return time_work() - usual

    time_work()
    costs = [cost_of_a_pause() for _ in range(5)]
    print(f"the pauses cost {sorted(round(1000 * cost) for cost in costs)} ms")
    # A busy machine can delay any one trial. The lower limit shows that the right gateway was paused.
    assert 0.1 < statistics.median(costs) < 0.5 and max(costs) < 5, costs


@pauses_replicas
def test_a_change_of_home_moves_no_stream_and_reruns_no_job(
    sdk: Sdk, cluster: Cluster, proxy: Proxy, control: gavel.Client, name: str, tmp_path: Path
) -> None:
    sdk.learns = False
    worker = sdk.worker(endpoints=proxy.endpoints[:1])
    proxy.until_declared()
    sdk.shard(endpoints=proxy.endpoints[:1])
    until("the shard has joined", lambda: add_one(control, name))
    started = [control.enqueue(name, {"text": "", "gate": str(tmp_path / "gate")}).key]
    worker.until_said("started", started[0])
    claims = {stream: len(stream.sent("open_worker") + stream.sent("open_shard")) for stream in proxy.streams}

    # One of them is the home.
    for replica in cluster.endpoints:
        with cluster.paused(replica):
            assert add_one(control, name)
            started.append(control.enqueue(name, {"text": ""}, wait="finished").key)

    (tmp_path / "gate").touch()
    assert [control.get_job(key, wait="finished").attempts for key in started] == [1] * len(started)
    assert worker.said("started") == started and not worker.said("stopped")
    assert len(streams_with_claims(proxy)) == 2
    for stream in streams_with_claims(proxy):
        assert len(stream.sent("open_worker") + stream.sent("open_shard")) > claims[stream]


@pauses_replicas
def test_a_lost_quorum_is_an_error_for_callers_and_moves_no_stream(
    sdk: Sdk, cluster: Cluster, proxy: Proxy, control: gavel.Client, name: str, tmp_path: Path
) -> None:
    sdk.learns = False
    client = sdk.client(proxy.endpoints[:1])
    worker = sdk.worker(endpoints=proxy.endpoints[:1])
    held = client.call("enqueue", queue=name, payload={"text": "", "gate": str(tmp_path / "gate")})["key"]
    worker.until_said("started", held)
    streams = [proxy.until_stream_with("job"), proxy.until_stream_with("session_opened")]

    with cluster.paused(*cluster.endpoints[:2]):
        until("it is refused", lambda: client.call("get_job", key=held, deadline_ms=500).get("kind") == "refused")
        patient = client.send("get_job", key=held, wait="finished")
        time.sleep(1)

    (tmp_path / "gate").touch()
    assert (client.answer(patient)["state"], client.answer(patient)["attempts"]) == ("succeeded", 1)
    assert not any(stream.is_cut for stream in streams)


def test_a_rolling_restart_reaches_no_caller_as_an_error(
    sdk: Sdk, gateways: Gateways, control: gavel.Client, name: str, tmp_path: Path
) -> None:
    # Timed: orders come at a fixed rate, however slowly they are served, and each has 10 s.
    client = sdk.client(gateways.endpoints)
    worker = sdk.worker(endpoints=gateways.endpoints)
    sdk.shard(endpoints=gateways.endpoints)
    until("the shard has joined", lambda: add_one(control, name))
    held = control.enqueue(name, {"text": "", "gate": str(tmp_path / "gate")}).key
    worker.until_said("started", held)
    # The orders have short deadlines, which are not for a process that is still starting.
    assert client.call("get_job", key=held)["state"] == "running"
    long_wait = client.send("get_job", key=held, wait="finished", deadline_ms=300_000)

    order = {"parts": [{"shard": name, "payload": {"add": 1}}], "jobs": [{"queue": name, "payload": {"text": ""}}]}
    calls: list[int] = []
    is_over = threading.Event()

    def keep_ordering() -> None:
        while not is_over.wait(0.01):
            calls.append(client.send("transact", wait="decided", deadline_ms=10_000, **order))

    # The restarts stay on this thread, because a gateway ends with the thread that started it.
    orders = threading.Thread(target=keep_ordering)
    orders.start()
    try:
        for endpoint in 2 * gateways.endpoints:
            time.sleep(0.2)
            gateways.restart(endpoint)
    finally:
        is_over.set()
        orders.join()

    (tmp_path / "gate").touch()
    assert client.answer(long_wait).get("state") == "succeeded"
    outcomes = [client.answer(call) for call in calls]
    assert {outcome.get("state") or outcome["message"] for outcome in outcomes} == {"committed"}
    jobs = [held, *(outcome["jobs"][0] for outcome in outcomes)]
    assert {control.get_job(key, wait="finished").attempts for key in jobs} == {1}
    assert sorted(worker.said("started")) == sorted(jobs)
    assert sum(control.transact(gavel.Part(name, {})).votes[0].json()) == 1 + len(calls)
