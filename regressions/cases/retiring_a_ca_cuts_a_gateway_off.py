"""The CA is replaced as docs/operating/security.md says. A gateway must refuse no call meanwhile.

By design, a link outlasts its CA by only half a second. So a replacement during which the machine stood still proves
nothing by a refusal, and is made again. Any other refusal fails the case, and only a replacement with none passes it.
"""

import threading
import time
from itertools import pairwise

from ..rig import Cluster, expect, gavel, now, timed_key, until
from ..rig.cluster import Node

CORES, SECONDS = 1, 7
STALL_S = 0.1


def note_stalls(stalls: list[float]) -> None:
    """A slow call may be the gateway's own fault, so an excuse also needs this thread to have overslept."""
    while True:
        began = now()
        time.sleep(0.005)
        if now() - began > STALL_S / 2:
            stalls.append(now())


def serves_after(step: str, gateway: Node, stalls: list[float]) -> bool:
    """False if it refused a call after a stall. Each call makes a TLS connection, on the core that the gateway has."""
    times = [now()]
    gavel("certs", *step.split(), "--authority", gateway.cluster.authority)
    times.append(now())
    while now() < times[1] + 2:
        code = gateway.submit(timed_key())[1].get("code")
        times.append(now())
        if code == "no_quorum":
            longest = max(later - earlier for earlier, later in pairwise(times))
            print(f"a refusal after {step}; the longest call took {longest:.3f} s")
            time.sleep(STALL_S)
            has_stalled = longest > STALL_S and any(at > times[0] for at in stalls)
            expect(has_stalled, f"a gateway answered no_quorum after `gavel certs {step}`")
            return False
    return True


def test():
    cluster = Cluster(1, is_secure=True)
    authority = ["--authority", cluster.authority]
    gateway = Node(cluster, "g1", "127.1.2.1")
    gateway.tls_name = gateway.ip
    gavel("certs", "issue", "--gateway", f"g1={gateway.ip}", *authority)
    gavel("token", "create", "--role", "gateway", "--name", "g1", "--out", "g1.token", *authority)
    gateway.arguments = ["gateway", "--replicas", cluster.replicas[0].address]
    gateway.arguments += ["--certs", cluster.authority / "g1", "--token-file", "g1.token"]
    gateway.start()
    stalls: list[float] = []
    threading.Thread(target=note_stalls, args=[stalls], daemon=True).start()

    def is_replaced_unnoticed():
        has_served = True
        for step in ["rotate ca", "renew", "retire ca"]:
            gateway.save(timed_key())
            has_served &= serves_after(step, gateway, stalls)
        return has_served

    until("a replacement with no stall", is_replaced_unnoticed, 120)
