"""Whoever has met a restored cluster gives the old one nothing, and goes on running until the new one is back."""

import threading

import pytest

from gavel.v1 import exchange_pb2 as pb
from rig import Proxy, Sdk, Stream, until

RESTORED = 1 << 40


@pytest.mark.parametrize("role", ["client", "worker", "shard"])
def test_it_leaves_a_lower_lineage(sdk: Sdk, proxy: Proxy, name: str, role: str) -> None:
    is_cut_off = threading.Event()
    told: dict[Stream, int] = {}
    old: list[Stream] = []

    def ignore_lineages(stream: Stream, request: pb.Request) -> bool:
        if request.HasField("hello"):
            told[stream], request.hello.lineage = request.hello.lineage, 0
        request.lineage = 0
        return True

    def pose_as_either(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if reply.HasField("welcome") and is_cut_off.is_set():
            old.append(stream)
        elif reply.HasField("welcome"):
            reply.welcome.lineage = RESTORED
        return [reply]

    proxy.on_request, proxy.on_reply = ignore_lineages, pose_as_either
    agent = getattr(sdk, role)()
    if role == "client":
        agent.call("enqueue", queue=name, payload=1)
    first = proxy.until_stream_with("job" if role == "client" else "session_opened")
    is_cut_off.set()
    for stream in list(proxy.streams):
        stream.cut()
    call = agent.send("enqueue", queue=name, payload=2, deadline_ms=600_000) if role == "client" else None

    def told_old() -> set[Stream]:
        return {stream for stream in old if told[stream] == RESTORED}

    until("it has told the old cluster three times", lambda: len(told_old()) >= 3)
    is_cut_off.clear()
    proxy.until_stream_with("job" if role == "client" else "session_opened", other_than=first)
    assert call is None or agent.answer(call)["state"] == "waiting"
    assert not [stream for stream in old for kind in ("submit_job", f"open_{role}") if stream.sent(kind)]
