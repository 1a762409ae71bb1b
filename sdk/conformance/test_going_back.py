"""A participant whose cluster has gone back to a lower epoch takes no work from it, and stops so that this is seen."""

import pytest

from gavel.v1 import exchange_pb2 as pb
from rig import Proxy, Sdk, Stream


@pytest.mark.parametrize("role", ["worker", "shard"])
def test_a_claim_that_is_granted_below_the_fence_stops_it(sdk: Sdk, proxy: Proxy, role: str) -> None:
    def go_back_once_it_resumes(stream: Stream, request: pb.Request) -> bool:
        if getattr(request, f"open_{role}").claim.HasField("resume"):
            proxy.on_reply = lambda stream, reply: [reply]
        return True

    def grant_and_hang_up(stream: Stream, reply: pb.Reply) -> list[pb.Reply]:
        if not reply.HasField("session_opened"):
            return [reply]
        reply.session_opened.epoch += 1000
        stream.inject(reply)
        stream.cut()
        return []

    proxy.on_request, proxy.on_reply = go_back_once_it_resumes, grant_and_hang_up
    assert getattr(sdk, role)().exit() == "quarantined"
