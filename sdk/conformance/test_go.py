"""What only the Go SDK has."""

import os
import subprocess

from rig import ROOT, Cluster


def test_its_own_tests_pass(cluster: Cluster) -> None:
    env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints)}
    argv = ["go", "test", "-race", "-count=1", "-timeout=2m", "-tags=cluster", "./..."]
    subprocess.run(argv, cwd=ROOT / "sdk/go", env=env, check=True)
