"""A command has waited for longer than its --retry-for when its gateway is killed. It must go on through another.

The setting is 6 s, and not the default 1.5 s, so that the moment is easy to hit: between once and twice that time.
"""

import time

from ..rig import Cluster, expect, need, spawn, until

CORES, SECONDS = 1, 9


def test():
    cluster = Cluster(1, gateways=2)
    (node,), (first, second) = cluster.replicas, cluster.gateways
    second.kill()
    flags = ["--wait", "finished", "--retry-for", "6s", "--timeout", "60s", *cluster.reach(cluster.gateways)]
    command = spawn("command", "job", "submit", "job", "--queue", "default", *flags)
    until("the job", lambda: node.job("job").get("state"))
    second.start()
    time.sleep(7)
    need(second.is_ready() and command.poll() is None, "the command is not waiting beside a second gateway")
    first.kill()
    cluster.echo_worker()
    code = command.wait()
    expect(code == 0, f"the command exited with {code}, although another gateway served")
