"""How an SDK joins the pieces of a large frame."""

from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import Proxy, Sdk, Stream, until


def unanswered_read(proxy: Proxy, after: Stream | None = None) -> tuple[Stream, bytes]:
    """A stream that has a read, and an encoded frame that refuses it."""
    stream, request = until(
        "it reads",
        lambda: [
            (stream, request)
            for stream in proxy.streams
            for request in stream.requests
            if stream is not after and request.HasField("get_job")
        ],
    )[0]
    problem = types.Problem(code=types.CODE_NOT_FOUND, detail="says the proxy")
    return stream, pb.Replies(items=[pb.Reply(id=request.id, problem=problem)]).SerializeToString()


def test_pieces_are_joined_up_to_a_limit_and_never_with_another_streams(sdk: Sdk, proxy: Proxy) -> None:
    proxy.on_request = lambda stream, request: not request.HasField("get_job")
    proxy.on_reply = lambda stream, reply: [] if reply.HasField("unavailable") else [reply]
    client = sdk.client()
    call = client.send("get_job", key="k")

    endless, _ = unanswered_read(proxy)
    for _ in range(9):
        endless.frames.put(pb.Replies(piece=b"\xff" * (1 << 20), is_mid_frame=True))
    endless.until_cut()

    stream, frame = unanswered_read(proxy, after=endless)
    for place in range(len(frame)):
        stream.frames.put(pb.Replies(piece=frame[place : place + 1], is_mid_frame=place < len(frame) - 1))
    assert client.answer(call)["code"] == "not_found"
