"""The guide's worker in the shell completes a job while its gateway crashes and starts again.

The job must have the worker's result. In the control the gateway only pauses.
"""

import re
from pathlib import Path

from ..marks import ROOT
from ..rig import Cluster, expect, need, shell, spawn, until

CORES, SECONDS = 1, 8
WAITING_WORK = "work() { touch started; until rm go 2>/dev/null; do sleep 0.05; done;"


def test():
    cluster = Cluster(1, gateways=1)
    (replica,), (gateway,) = cluster.replicas, cluster.gateways
    script = re.search(r"```bash\n(.*?)```", (ROOT / "docs/guides/http-workers.md").read_text(), re.S)[1]
    script = script.replace("localhost", gateway.ip).replace("work() {", WAITING_WORK)
    spawn("worker", "-c", script, program="bash", no_proxy="*")

    def has_unread_call():
        return any(
            int(line.split()[0]) for line in shell(f"ss -Htn state established src {gateway.address}").splitlines()
        )

    def result(key, crashes):
        replica.save(key, "hello", queue="shout")
        until("the work to start", Path("started").exists)
        Path("started").unlink()
        gateway.pause()
        Path("go").touch()
        until("the completion to be sent", has_unread_call)
        if crashes:
            gateway.kill()
            gateway.start()
        else:
            gateway.resume()
        until("the job to succeed", lambda: replica.job(key)["state"] == "succeeded")
        return replica.job(key)["result"]

    need(result("control", crashes=False) == "HELLO", "the control has the wrong result")
    found = result("job", crashes=True)
    expect(found == "HELLO", f"the job succeeded with the result {found!r}")
