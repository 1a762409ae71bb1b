"""What a stream may still do once it has been left."""

import threading
import time

import gavel
from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import GO_AWAY, Proxy, Sdk, Stream, until


def test_it_cannot_answer_a_call_that_was_sent_on_the_next(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client = sdk.client()
    client.call("enqueue", key=name, queue=name, payload=1)
    old = proxy.until_stream_with("job")
    # This keeps the old stream open for a while.
    client.send("get_job", key=name, wait="finished")
    until("the call is waiting", lambda: old.sent("get_job"))

    def forge_a_refusal(stream: Stream, request: pb.Request) -> bool:
        if stream is not old and request.HasField("submit_job"):
            old.inject(pb.Reply(id=request.id, problem=types.Problem(code=types.CODE_INVALID)))
            time.sleep(0.2)
        return True

    proxy.on_request = forge_a_refusal
    old.inject(GO_AWAY)
    until("it has moved", lambda: proxy.stream_that_read(client.call("get_job", key=gavel.new_key())["key"]) is not old)
    assert client.call("enqueue", queue=name, payload=1).get("state") == "waiting"


def test_what_was_queued_on_a_silent_stream_is_not_sent_later(sdk: Sdk, proxy: Proxy, name: str) -> None:
    client = sdk.client()
    client.call("enqueue", queue=name, payload=1)
    old = proxy.until_stream_with("job")
    reading = threading.Event()

    def stall_or_refuse(stream: Stream, request: pb.Request) -> bool:
        if stream is old:
            reading.wait()
        elif request.HasField("submit_job"):
            stream.inject(pb.Reply(id=request.id, problem=types.Problem(code=types.CODE_KEY_REUSED)))
        return request.HasField("hello")

    proxy.on_request = stall_or_refuse
    try:
        # Far more than the network's buffers hold.
        calls = [client.send("enqueue", queue=name, payload="x" * 500_000) for _ in range(60)]
        assert {client.answer(call)["code"] for call in calls} == {"key_reused"}
    finally:
        reading.set()
    old.until_cut()
    time.sleep(0.5)
    assert len(old.sent("submit_job")) < len(calls) / 2
