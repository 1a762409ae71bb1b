"""A key that a lost cluster may have taken is not new to the restored one, although it carries no time."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import pytest

import gavel
from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import AGENTS, BUILT, STEADY, Agent, Cluster, Gateways, Proxy, Sdk, Stream, until

FOR_EVER_MS = 600_000


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """The test's own, since it is lost."""
    with contextlib.closing(Cluster(BUILT / "gavel", tmp_path, server_flags=STEADY)) as cluster:
        yield cluster


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[Proxy]:
    """Its gateway stays up throughout."""
    with (
        contextlib.closing(Gateways(BUILT / "gavel", cluster, 1)) as gateways,
        contextlib.closing(Proxy(gateways.endpoints)) as proxy,
    ):
        yield proxy


@pytest.fixture
def clients(proxy: Proxy, name: str, tmp_path: Path) -> Iterator[dict[str, Agent]]:
    """Every SDK at once, since a restore is slow."""
    clients = {}
    for language in AGENTS:
        (tmp_path / language).mkdir()
        clients[language] = Sdk(language, proxy, name, tmp_path / language).client()
    yield clients
    for client in clients.values():
        client.kill()


def test_an_unanswered_key_does_not_run_again_after_a_restore(
    clients: dict[str, Agent], cluster: Cluster, control: gavel.Client, proxy: Proxy, tmp_path: Path
) -> None:
    def enqueue(sdk: str, key: str, deadline_ms: int = FOR_EVER_MS) -> int:
        return clients[sdk].send("enqueue", key=f"{sdk}-{key}", queue="q", payload=1, deadline_ms=deadline_ms)

    def transact(sdk: str) -> int:
        parts, jobs = [{"shard": "shard-0", "payload": {"item": sdk, "add": 1}}], [{"queue": "q", "payload": 1}]
        return clients[sdk].send("transact", key=sdk, parts=parts, jobs=jobs, wait="applied", deadline_ms=FOR_EVER_MS)

    def outcomes(calls: dict[str, int]) -> dict[str, str]:
        answers = {sdk: clients[sdk].answer(call) for sdk, call in calls.items()}
        return {sdk: answer.get("state") or answer["code"] for sdk, answer in answers.items()}

    def all_say(outcome: str) -> dict[str, str]:
        return dict.fromkeys(clients, outcome)

    def until_withheld(kind: str, suffix: str) -> None:
        wanted = {sdk + suffix for sdk in clients}
        until("all are answered", lambda: wanted <= {getattr(reply, kind).key for reply in proxy.received(kind)})

    def was_left_in_doubt(key: str) -> bool:
        """A gateway sends a call again if its replica is 100 ms late, and then answers so in place of a refusal."""
        return any(
            reply.id == request.id and reply.problem.code == types.CODE_OUTCOME_UNKNOWN
            for stream in proxy.streams
            for request in stream.requests
            if request.submit_job.job.key == key
            for reply in stream.replies
        )

    def withhold_answers(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if reply.job.key.endswith("given-up"):
            unknown = types.Problem(code=types.CODE_OUTCOME_UNKNOWN, retry_after_ms=2 * FOR_EVER_MS)
            return [pb.Reply(id=reply.id, problem=unknown)]
        return [] if reply.WhichOneof("body") in ("job", "transaction") else [reply]

    def refuse(stream: Stream, request: pb.Request) -> bool:
        is_refused = request.submit_job.job.key.endswith("refused")
        if is_refused:
            stream.inject(pb.Reply(id=request.id, problem=types.Problem(code=types.CODE_FORBIDDEN)))
        return not is_refused

    proxy.on_request, proxy.on_reply = refuse, withhold_answers
    in_backup = {sdk: enqueue(sdk, "in-backup") for sdk in clients}
    until_withheld("job", "-in-backup")
    cluster.command("backup", str(tmp_path / "backup"))
    jobs, transactions = {sdk: enqueue(sdk, "after") for sdk in clients}, {sdk: transact(sdk) for sdk in clients}
    assert outcomes({sdk: enqueue(sdk, "given-up") for sdk in clients}) == all_say("outcome_unknown")
    assert outcomes({sdk: enqueue(sdk, "refused") for sdk in clients}) == all_say("forbidden")
    until_withheld("job", "-after")
    unanswered_own_keys = {
        sdk: client.send("enqueue", queue=f"own-{sdk}", payload=1, deadline_ms=FOR_EVER_MS)
        for sdk, client in clients.items()
    }
    queues = {f"own-{sdk}" for sdk in clients}
    until("all are answered", lambda: queues <= {reply.job.queue for reply in proxy.received("job")})
    until_withheld("transaction", "")

    cluster.restore(tmp_path / "backup")
    until("every shard has reported", lambda: not cluster.command("doubts")["silent_shards"])
    control.enqueue("q", "the cluster takes work again")
    proxy.on_request, proxy.on_reply = lambda stream, request: True, lambda stream, reply: [reply]
    for stream in list(proxy.streams):
        stream.cut()

    assert outcomes(unanswered_own_keys) == all_say("key_expired")
    new = outcomes({sdk: enqueue(sdk, "new") for sdk in clients})
    assert new == {sdk: "outcome_unknown" if was_left_in_doubt(f"{sdk}-new") else "key_expired" for sdk in clients}
    own_keys = {sdk: client.send("enqueue", queue="q", payload=1) for sdk, client in clients.items()}
    assert outcomes(own_keys) == all_say("waiting")
    work = {
        "parts": [{"shard": "shard-0", "payload": {"item": "own", "add": 1}}],
        "jobs": [{"queue": "q", "payload": 1}],
    }
    assert outcomes({sdk: client.send("transact", **work) for sdk, client in clients.items()}) == all_say("committed")

    cluster.command("reopen")
    assert outcomes(jobs) == outcomes(transactions) == all_say("key_expired")
    assert outcomes({sdk: enqueue(sdk, "given-up") for sdk in clients}) == all_say("key_expired")
    reads = {sdk: client.send("get_job", key=f"{sdk}-given-up") for sdk, client in clients.items()}
    assert outcomes(reads) == all_say("key_expired")
    assert [cluster.stock("shard-0", sdk) for sdk in clients] == [(1, 0)] * len(clients)
    assert outcomes(in_backup) == all_say("lost")
    for key in ("refused", "new"):
        assert outcomes({sdk: enqueue(sdk, key) for sdk in clients}) == all_say("waiting")


def test_an_unanswered_key_keeps_its_lineage_in_any_spelling_or_place(sdk: Sdk, proxy: Proxy) -> None:
    uuid, ulid = "919108f7-52d1-4320-9bac-f847db4148a8", "7ZZZZ3NDEKTSV4RRFFQ69G5FAV"
    lost, restored, problem = 1, 7, types.Problem(code=types.CODE_OUTCOME_UNKNOWN, retry_after_ms=2 * FOR_EVER_MS)
    lineages = []

    def answer(stream: Stream, request: pb.Request) -> bool:
        if request.lineage:
            lineages.append(request.lineage)
            stream.inject(pb.Reply(id=request.id, problem=problem))
        return not request.lineage

    def restore(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if reply.HasField("welcome"):
            reply.welcome.lineage = restored
        return [reply]

    def lineage_of(do: str, key: str, *job_keys: str | None) -> int:
        job = {"queue": "q", "payload": 1}
        jobs = [job | {"key": job_key} if job_key else job for job_key in job_keys]
        lineages.clear()
        client.call(do, key=key, **({"parts": [], "jobs": jobs} if jobs else job if do == "enqueue" else {}))
        return lineages[-1]

    proxy.on_request = answer
    client = sdk.client()
    assert lineage_of("enqueue", uuid) == lineage_of("transact", ulid, "ship", None) == lost
    proxy.on_reply, problem = restore, types.Problem(code=types.CODE_KEY_EXPIRED)
    for stream in list(proxy.streams):
        stream.cut()
    until("it has heard of the restore", lambda: lineage_of("get_job", "new") == restored)

    assert lineage_of("get_transaction", ulid.lower()) == lineage_of("transact", ulid.lower(), "other") == lost
    noted, new = [uuid.upper(), "ship", f"{ulid.lower()}.job-1"], ["SHIP", f"{ulid}.job-0", f"{ulid}.JOB-1"]
    for key in noted + new:
        sent = [lineage_of(do, key) for do in ("enqueue", "get_job", "cancel_job")] + [lineage_of("transact", "t", key)]
        assert sent == [lost if key in noted else restored] * 4, key


def test_a_closed_clusters_refusal_says_nothing_of_an_unanswered_try(sdk: Sdk, proxy: Proxy) -> None:
    unknown = types.Problem(code=types.CODE_OUTCOME_UNKNOWN)
    closed = types.Problem(code=types.CODE_KEY_EXPIRED, ends_at_reopen=True)
    answers = [unknown, closed, closed]

    def answer(stream: Stream, request: pb.Request) -> bool:
        if request.HasField("submit_job"):
            stream.inject(pb.Reply(id=request.id, problem=answers.pop(0)))
        return not request.HasField("submit_job")

    proxy.on_request = answer
    client = sdk.client()
    assert client.call("enqueue", key="in-doubt", queue="q", payload=1)["code"] == "outcome_unknown"
    assert client.call("enqueue", key="first-try", queue="q", payload=1)["code"] == "key_expired"
