"""A command names `@/dev/stdin`, which is a pipe, for two raw payloads. The control names it as `@-`.

Both jobs must have the payload, or else the command must fail.
"""

import subprocess

from ..rig import GAVEL, Cluster, expect, need

CORES, SECONDS = 1, 2


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas
    cluster.echo_worker("invoice")

    def second_payload(key, source):
        jobs = ["--job", f"ship=@{source}", "--job", f"invoice=@{source}"]
        done = subprocess.run([GAVEL, "txn", "submit", key, "--raw", *jobs, *cluster.reach()], input=b"order 7")
        return "refused" if done.returncode else node.read(f"/v1/jobs/{key}.job-1?wait=finished")["result"]

    need(second_payload("control", "-") == "order 7", "the control lacks its payload")
    expect(second_payload("order", "/dev/stdin") in ("order 7", "refused"), "the second job was saved with no payload")
