"""A shard's machine is lost, so its connection falls silent and is never closed. It must not stay attached.

The control is a shard that is only killed.
"""

from ..rig import Cluster, drop, expect, need, shell, until, within

CORES, SECONDS = 1, 47


def test():
    cluster = Cluster(1)
    cluster.shard("killed").kill()
    until("the control to be detached", lambda: not cluster.has_shard("killed"))

    shard = cluster.shard("vanished")
    sockets = [line.split() for line in shell("ss -Htnp state established").splitlines() if f"pid={shard.pid}," in line]
    ports = ",".join(words[2].split(":")[-1] for words in need(sockets, "the shard has no connection"))
    drop(f"tcp sport {{{ports}}}", f"tcp dport {{{ports}}}")
    shard.kill()
    is_detached = within(45, lambda: not cluster.has_shard("vanished"))
    expect(is_detached, "a shard is still listed as attached 45 s after its machine was lost")
