"""One token fills a queue until it is refused. Another token's job for that queue must still be saved."""

from pathlib import Path

from ..rig import Cluster, expect, gavel, need, timed_key, until

CORES, SECONDS = 1, 4
PAYLOAD = "x" * 500_000


def test():
    cluster = Cluster(1, "--backlog-mib", 16, "--shelf-gib", 0, is_secure=True)
    (node,) = cluster.replicas
    Path("payload").write_text(f'"{PAYLOAD}"')

    def saves(key):
        job = ["job", "submit", key, "--queue", "default", "--payload", "@payload"]
        return gavel(*job, *cluster.reach(role="client"), check=False).returncode == 0

    need(saves("control"), "the control failed")
    until("the queue to fill", lambda: "default" in node.submit(timed_key(), PAYLOAD)[1].get("detail", ""))
    expect(saves("job"), "one token's backlog keeps another token's job out")
