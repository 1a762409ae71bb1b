"""A cancellation that is answered `not_found` leaves nothing behind that could end a later job."""

import grpc

import gavel
from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import Cluster, Proxy, Sdk, Stream


def deliver(cluster: Cluster, request: pb.Request) -> None:
    """Hands the cluster a copy that was held up on its way, and waits for the answer."""
    with grpc.insecure_channel(cluster.leader(), [("grpc.enable_http_proxy", 0)]) as channel:
        name = {"get_job": "GetJob", "cancel_job": "CancelJob"}[kind := str(request.WhichOneof("body"))]
        channel.unary_unary(f"/gavel.v1.Gavel/{name}")(getattr(request, kind).SerializeToString())


def test_a_copy_that_was_held_up_does_not_cancel_a_later_job(
    sdk: Sdk, cluster: Cluster, proxy: Proxy, control: gavel.Client, name: str
) -> None:
    held: list[pb.Request] = []

    def hold_the_first(stream: Stream, request: pb.Request) -> bool:
        if held or request.HasField("hello"):
            return True
        held.append(request)
        stream.cut()
        return False

    proxy.on_request = hold_the_first
    assert sdk.client().call("cancel_job", key=name)["code"] == "not_found"
    control.enqueue(name, 1, key=name)
    deliver(cluster, held[0])
    assert control.get_job(name).state == "waiting"


def test_not_found_does_not_speak_for_an_earlier_copy(sdk: Sdk, proxy: Proxy, control: gavel.Client, name: str) -> None:
    """As when the cluster is restored, without the job, between two tries."""
    codes = [types.CODE_NOT_FOUND, types.CODE_OUTCOME_UNKNOWN]

    def answer(stream: Stream, request: pb.Request) -> bool:
        if request.HasField("cancel_job"):
            stream.inject(pb.Reply(id=request.id, problem=types.Problem(code=codes.pop())))
        return not request.HasField("cancel_job")

    proxy.on_request = answer
    control.enqueue(name, 1, key=name)
    assert sdk.client().call("cancel_job", key=name)["kind"] == "unknown"
    assert not codes


def test_none_is_sent_for_a_finished_job(sdk: Sdk, proxy: Proxy, control: gavel.Client, name: str) -> None:
    """Its key may be forgotten, and used again, before a copy arrives."""
    control.enqueue(name, 1, key=name)
    control.cancel_job(name)
    assert sdk.client().call("cancel_job", key=name)["state"] == "cancelled"
    assert not proxy.sent("cancel_job")


def test_a_cancellation_reaches_the_last_retry(sdk: Sdk, proxy: Proxy, control: gavel.Client, name: str) -> None:
    sdk.worker()
    control.enqueue(name, {"do": "give_up", "text": "no label"}, key=name, wait="finished")
    control.pause_queue(name)
    control.cancel_job(control.retry_job(name).key)
    last = control.retry_job(name).key
    assert control.get_job(name).retried_as == f"{name}.retry"
    for _ in range(2):
        answer = sdk.client().call("cancel_job", key=name)
        assert (answer["key"], answer["state"]) == (last, "cancelled")
    assert [request.key for request in proxy.sent("cancel_job")] == [last]


def test_it_reaches_a_retry_that_was_made_after_its_read(
    sdk: Sdk, proxy: Proxy, control: gavel.Client, name: str
) -> None:
    def fail_and_retry_first(_: Stream, request: pb.Request) -> bool:
        if request.cancel_job.key == name:
            control.resume_queue(name)
            control.get_job(name, wait="finished")
            control.pause_queue(name)
            control.retry_job(name)
        return True

    sdk.worker()
    control.pause_queue(name)
    control.enqueue(name, {"do": "give_up", "text": "no label"}, key=name)
    proxy.on_request = fail_and_retry_first
    answer = sdk.client().call("cancel_job", key=name)
    assert (answer["key"], answer["state"]) == (f"{name}.retry", "cancelled")
