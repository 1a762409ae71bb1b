"""`gavel txn submit --raw` is given `@-` for two jobs. It must give both the input, or refuse."""

import json
import subprocess

from ..rig import GAVEL, Cluster, expect, gavel, need

CORES, SECONDS = 1, 3


def test():
    cluster = Cluster(1)

    def payloads(queue):
        listing = gavel("job", "list", "--state", "waiting", "--queue", queue, "--json", *cluster.reach())
        return [job.get("spec", job).get("payload") for job in json.loads(listing.stdout)["jobs"]]

    command = [GAVEL, "txn", "submit", "--raw", "--job", "print=@-", "--job", "archive=@-", *cluster.reach()]
    code = subprocess.run(command, input=b"invoice 7").returncode
    first, second = payloads("print"), payloads("archive")
    need((code, first) in [(0, ["invoice 7"]), (2, [])], f"it exited with {code}, and the first job has {first}")
    expect(first == second, f"it committed, and the second job's payload is {second}")
