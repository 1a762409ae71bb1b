"""A replica is removed while it is down, and returns at another address. It must be told, and exit.

The control returns at its old address.
"""

from ..rig import PEER_PORT, Cluster, expect, gavel, need, until, within

CORES, SECONDS = 2, 3


def exits(has_moved):
    with Cluster(3) as cluster:
        *others, removed = cluster.replicas
        removed.kill()

        def remove():
            return gavel("cluster", "remove", removed.name, *cluster.reach(others), check=False).returncode == 0

        until("the removal", remove)
        if has_moved:
            old, new = f"{removed.ip}:{PEER_PORT}", f"{removed.ip}:{PEER_PORT + 1}"
            removed.arguments = [str(argument).replace(old, new) for argument in removed.arguments]
        removed.start()
        return within(5 if has_moved else 30, lambda: not removed.is_running())


def test():
    need(exits(has_moved=False), "the control ran on")
    expect(exits(has_moved=True), "a removed replica was still running after 5 s")
