"""`gavel token revoke` is given an id that the authority beside it never issued. That must not pass for success."""

from pathlib import Path

from ..rig import Cluster, expect, gavel

CORES, SECONDS = 1, 1


def test():
    cluster = Cluster(1, is_secure=True)
    revoke = ["token", "revoke", "0123456789abcdef", *cluster.reach()]
    expect("could not be checked" in gavel(*revoke).stderr, "with no authority, an id passes for one that was checked")
    Path("gavel-authority").symlink_to(cluster.authority)
    done = gavel(*revoke, check=False)
    expect(done.returncode == 4, f"revoking an id that no token has exits with {done.returncode}")
