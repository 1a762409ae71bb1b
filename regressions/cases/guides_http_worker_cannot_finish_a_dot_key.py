"""The guide's worker in the shell is given a job whose key is `..`. The control's key is `...`."""

import re
from pathlib import Path

from ..rig import Cluster, expect, gavel, need, spawn

CORES, SECONDS = 1, 8
GUIDE = Path(__file__).resolve().parents[2] / "docs/guides/http-workers.md"
STILL_WAITING = 8


def test():
    cluster = Cluster(1)
    script = re.search(r"```bash\n(.*?)```", GUIDE.read_text(), re.S)[1]
    spawn("worker", "-c", script.replace("localhost", cluster.replicas[0].ip), program="bash", no_proxy="*")

    def run(key):
        flags = ["--queue", "shout", "--payload", '"hello"', "--wait", "finished", "--timeout", "5s"]
        return gavel("job", "submit", key, *flags, *cluster.reach(), check=False).returncode

    need(run("...") == 0, "the control did not succeed")
    expect(run("..") != STILL_WAITING, "the job was saved, and the worker cannot finish it")
