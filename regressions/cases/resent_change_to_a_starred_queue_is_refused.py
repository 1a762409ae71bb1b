"""A queue with `*` in its name is resumed, and empties. A copy of that change must get the first one's answer."""

from ..rig import Cluster, expect, need, until

CORES, SECONDS = 1, 2


def test() -> None:
    (node,) = Cluster(1).replicas

    def change(key: str, is_paused: bool) -> int:
        return node.call("PUT", "/v1/queues/reports%2A", {"paused": is_paused}, headers={"idempotency-key": key})[0]

    node.save("job", queue="reports*")
    need([change("pause", True), change("resume", False)] == [200, 200], "the first copies were refused")
    until("the cancellation", lambda: node.call("POST", "/v1/jobs/job/cancel")[0] == 200)
    status = change("resume", False)
    expect(status == 200, f"the copy of a change that took effect got {status}")
