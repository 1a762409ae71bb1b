"""`gavel job submit` is given the key `-help`, beside other arguments. It must save the job, or fail.

The control is the key `-hold`.
"""

from ..rig import Cluster, expect, gavel, need

CORES, SECONDS = 1, 2


def test():
    cluster = Cluster(1)

    def submit(key):
        code = gavel("job", "submit", key, "--payload", 1, *cluster.reach(), check=False).returncode
        return code, cluster.replicas[0].job(key).get("state")

    need(submit("-hold") == (0, "waiting"), "the control was not saved")
    expect(submit("-help") != (0, None), "it exited with 0, and saved nothing")
