"""A job ran after the backup, under a key that carries no time. Resent after a restore, it must not run again.

The control's key carries its time, and is refused.
"""

from pathlib import Path

from ..rig import Cluster, expect, gavel, need, timed_key, until, within

CORES, SECONDS = 1, 35


def serve(cluster):
    cluster.participant("worker", "worker", "--", "sh", "-c", 'echo "$GAVEL_JOB_KEY" >>effects')
    gavel("job", "submit", "--wait", "finished", "--retry-for", "30s", *cluster.reach())
    return cluster.replicas[0]


def test(reopen=False):
    with Cluster(1) as cluster:
        node = serve(cluster)
        gavel("cluster", "backup", "backup", *cluster.reach())
        keys = [timed_key(), "order-1"]
        for key in keys:
            node.save(key, wait="finished", at_most_once=True)

    cluster = Cluster(1, backup=["backup"])
    node = serve(cluster)
    if reopen:
        cluster.reopen()
    for key in keys:
        until("an answer", lambda key=key: 0 < node.submit(key, wait="finished", at_most_once=True)[0] < 500)
    effects = Path("effects")
    within(30, lambda: effects.read_text().split().count("order-1") > 1)
    timed, untimed = map(effects.read_text().split().count, keys)
    need(timed == 1, f"the control ran {timed} times")
    expect(untimed == 1, f"an at-most-once job ran {untimed} times")
