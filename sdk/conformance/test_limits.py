"""A shard or worker for which the cluster has no room stops, and does not ask again."""

import pytest

from gavel.v1 import exchange_pb2 as pb
from gavel.v1 import types_pb2 as types
from rig import Proxy, Sdk, Stream


@pytest.mark.parametrize("kind", ["worker", "shard"])
def test_a_participant_that_is_refused_for_want_of_room_stops(sdk: Sdk, proxy: Proxy, kind: str) -> None:
    def refuse(stream: Stream, request: pb.Request) -> bool:
        if not request.HasField(f"open_{kind}"):
            return True
        problem = types.Problem(code=types.CODE_OVERLOADED, detail="there is no room", retry_after_ms=100)
        stream.inject(pb.Reply(id=request.id, problem=problem))
        return False

    proxy.on_request = refuse
    agent = sdk.worker() if kind == "worker" else sdk.shard()
    assert agent.exit() == "refused"
    assert len(proxy.sent(f"open_{kind}")) == 1
