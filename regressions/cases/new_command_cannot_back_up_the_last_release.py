"""The runbook for a rolling upgrade begins: put the new `gavel` on your PATH, and take a backup. The replicas still run
0.4.0. So may the survivor of a lost majority, during the upgrade or after a roll back.

The control takes both backups with the command of 0.4.0."""

import os
import shutil
import subprocess

from ..rig import GAVEL, Cluster, expect, need, until

CORES, SECONDS = 1, 4
RELEASED = os.environ.get("RELEASED_GAVEL", f"{GAVEL}-released")


class ReleasedCluster(Cluster):
    def _format(self):
        super()._format()
        for node in self.replicas:
            node.start = lambda node=node, start=node.start: node.options.update(program=RELEASED) or start()


def complaint_about_backup(cluster, *flags):
    arguments = ["cluster", "backup", "backup", *flags, *cluster.reach()]
    control, taken = (subprocess.run([it, *arguments], capture_output=True, text=True) for it in (RELEASED, GAVEL))
    need(control.returncode == 0, f"the control failed: {control.stderr}")
    return taken.stderr if taken.returncode else ""


def test():
    need(shutil.which(RELEASED), "run fixtures/build-release, or set RELEASED_GAVEL to the binary of 0.4.0")
    with ReleasedCluster(3) as cluster:
        serving = complaint_about_backup(cluster)
        survivor, *others = cluster.replicas
        for replica in others:
            replica.kill()
        until("the survivor to miss its majority", lambda: not survivor.is_ready())
        surviving = complaint_about_backup(cluster, "--replica", survivor.name)
    expect(not serving and not surviving, f"no backup of the cluster ({serving}) or of its survivor ({surviving})")
