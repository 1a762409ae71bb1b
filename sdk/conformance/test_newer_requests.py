"""A generated gRPC client, which may be newer than the cluster, and whose calls may time out in numbers."""

import queue
import time
from collections.abc import Iterator
from typing import Any

import grpc
import pytest
from google.protobuf.message import Message

import gavel
from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import BUILT, PATIENCE, Cluster, Gateways
from rig.marks import pauses_replicas

NEWER_OPTION = b"\xf8\x3e\x01"
"""Field 1007, with the value 1."""


def connect(endpoint: str) -> grpc.Channel:
    return grpc.insecure_channel(endpoint, [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)])


@pytest.fixture(params=["replica", "gateway"])
def channel(request: pytest.FixtureRequest, cluster: Cluster) -> Iterator[grpc.Channel]:
    gateways = Gateways(BUILT / "gavel", cluster, 1) if request.param == "gateway" else None
    with connect((gateways or cluster).endpoints[0]) as channel:
        yield channel
    if gateways:
        gateways.close()


def newer_submissions(key: str) -> Iterator[tuple[str, Any]]:
    """Each has one thing that the cluster does not know, in another place."""
    for path in "", "job":
        job = types.SubmitJobRequest(job=types.JobSpec(key=key, queue=key))
        (job.job if path else job).MergeFromString(NEWER_OPTION)
        yield "SubmitJob", job
    for place in range(5):
        spec = types.TransactionSpec(key=key, parts=[types.Part(shard="shard-0")], jobs=[types.JobSpec(queue=key)])
        submit = types.SubmitTransactionRequest(transaction=spec)
        spec = submit.transaction
        nested: list[Message] = [submit, spec, spec.parts[0], spec.jobs[0], spec.completes]
        nested[place].MergeFromString(NEWER_OPTION)
        yield "SubmitTransaction", submit


def assert_unsaved(control: gavel.Client, key: str) -> None:
    for get in control.get_job, control.get_transaction:
        with pytest.raises(gavel.NotFound):
            get(key)


def test_a_unary_call_with_an_unknown_option_is_refused(
    channel: grpc.Channel, control: gavel.Client, name: str
) -> None:
    calls = [(method, message.SerializeToString()) for method, message in newer_submissions(name)]
    # The second is a state that no listing knows.
    calls += [("ListQueues", NEWER_OPTION), ("ListJobs", b"\x08\x63")]
    for method, encoded in calls:
        with pytest.raises(grpc.RpcError) as caught:
            channel.unary_unary(f"/gavel.v1.Gavel/{method}")(encoded, timeout=PATIENCE)
        assert caught.value.code() == grpc.StatusCode.INVALID_ARGUMENT
        assert "upgrade the cluster" in str(caught.value.details())
    assert_unsaved(control, name)


def test_on_a_stream_only_that_call_is_refused(channel: grpc.Channel, control: gavel.Client, name: str) -> None:
    requests = [
        pb.Request(submit_job=message) if method == "SubmitJob" else pb.Request(submit_transaction=message)
        for method, message in newer_submissions(name)
    ]
    requests.append(pb.Request(submit_job=types.SubmitJobRequest(job=types.JobSpec(key=name, queue=name))))
    requests[-1].MergeFromString(NEWER_OPTION)
    requests.append(pb.Request(submit_job=types.SubmitJobRequest(job=types.JobSpec(key=f"{name}-known", queue=name))))
    for number, request in enumerate(requests, 1):
        request.id = number
    # A hello only offers what its sender can do, so what is unknown in it is passed over.
    hello = pb.Request(hello=pb.Hello(protocol_version=2))
    hello.hello.MergeFromString(NEWER_OPTION)

    frames: queue.SimpleQueue[pb.Requests | None] = queue.SimpleQueue()
    frames.put(pb.Requests(items=[hello, *requests]))
    exchange = channel.stream_stream("/gavel.v1.Gavel/Exchange", pb.Requests.SerializeToString, pb.Replies.FromString)
    replies: dict[int, pb.Reply] = {}
    for frame in exchange(iter(frames.get, None), timeout=PATIENCE):
        replies |= {reply.id: reply for reply in frame.items if reply.id}
        if len(replies) == len(requests):
            break
    frames.put(None)
    assert replies.pop(len(requests)).job.key == f"{name}-known"
    for reply in replies.values():
        assert reply.problem.code == types.CODE_INVALID and "field 1007" in reply.problem.detail
    assert_unsaved(control, name)


@pauses_replicas
def test_calls_that_time_out_in_a_pause_do_not_end_their_neighbours(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    key = control.enqueue(name).key
    follower = next(endpoint for endpoint in cluster.endpoints if endpoint != cluster.leader())
    with connect(follower) as channel:
        get = channel.unary_unary("/gavel.v1.Gavel/GetJob", types.GetJobRequest.SerializeToString, types.Job.FromString)
        get(types.GetJobRequest(key=key), timeout=PATIENCE)
        with cluster.paused(follower):
            patient = get.future(types.GetJobRequest(key=key), timeout=PATIENCE)
            hasty = [get.future(types.GetJobRequest(key=key), timeout=0.2) for _ in range(500)]
            assert all(call.exception() for call in hasty)
            time.sleep(0.1)
        # A replica that has just woken may refuse it, but then says so in a code of Gavel's.
        assert not patient.exception() or "gavel-code" in dict(patient.trailing_metadata()), patient.details()
