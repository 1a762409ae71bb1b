"""One replica of three misses 100 MB. It returns as another dies, and writes must resume within 5 s.

The leader can send 100 Mbit/s. The control is that writes do resume in the end.
"""

from ..rig import Cluster, Writers, expect, in_parallel, limit, now, until, within

CORES, SECONDS = 2, 15


def test():
    cluster = Cluster(3)
    laggard, survivor, victim = cluster.replicas
    laggard.kill()
    in_parallel(lambda n: survivor.save(f"missed-{n}", "x" * 50_000), range(2000))
    cluster.lead(survivor)
    limit("100mbit", f"ip saddr {survivor.ip} ip daddr != 127.0.0.1")
    victim.kill()
    laggard.start()
    since = now()
    with Writers([survivor, laggard]) as writers:
        has_resumed = within(5, lambda: writers.have_saved(since))
        until("writes to resume", lambda: writers.have_saved(since), 120)
    expect(has_resumed, "writes stopped for over 5 s while a laggard in the majority caught up")
