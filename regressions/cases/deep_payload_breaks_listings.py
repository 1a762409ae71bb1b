"""A payload that nests 20,000 deep is saved as plain bytes. An ordinary parser must still read the list of jobs."""

from pathlib import Path

from ..rig import Broken, Cluster, gavel, need
from ..rig.restores import listed

CORES, SECONDS = 1, 1


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas
    node.save("plain")
    need(listed(node, "waiting") == ["plain"], "the control failed")
    Path("payload").write_text("[" * 20_000 + "]" * 20_000)
    gavel("job", "submit", "deep", "--queue", "default", "--raw", "--payload", "@payload", *cluster.reach())
    try:
        need(len(listed(node, "waiting")) == 2, "a job is not listed")
    except RecursionError:
        raise Broken("one job's payload makes the listing too deep to parse") from None
