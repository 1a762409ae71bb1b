"""`gavel token revoke` is given an id that the authority beside it never issued. That must not pass for success."""

from pathlib import Path

from ..rig import Cluster, expect, gavel

CORES, SECONDS = 1, 1


def test():
    cluster = Cluster(1, is_secure=True)
    Path("gavel-authority").symlink_to(cluster.authority)
    done = gavel("token", "revoke", "0123456789abcdef", *cluster.reach(), check=False)
    expect(done.returncode or done.stderr, "revoking an id that no token has exits with 0, and gives no warning")
