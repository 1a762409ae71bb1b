"""A majority is lost, and the cluster is restored from a survivor's backup, as the runbook advises. No clock is wrong,
and the survivor has never been restarted, so next week's job must go on waiting. No key has carried a time.

The control's backup is taken from the same replica just before the loss."""

from ..rig import Cluster, expect, gavel, need, until

CORES, SECONDS = 1, 4


def state_after_restoring(backup):
    with Cluster(1, backup=[backup]) as cluster:
        return cluster.replicas[0].job("reminder")["state"]


def test():
    with Cluster(3) as cluster:
        survivor, *others = cluster.replicas
        survivor.save("reminder", delay_ms=7 * 86_400_000)
        gavel("cluster", "backup", "control", "--replica", survivor.name, *cluster.reach())
        for replica in others:
            replica.kill()
        until("the survivor to miss its majority", lambda: not survivor.is_ready())
        gavel("cluster", "backup", "survivor", "--replica", survivor.name, *cluster.reach())

    need(state_after_restoring("control") == "waiting", "the control lost the job")
    state = state_after_restoring("survivor")
    expect(state == "waiting", f"next week's job is {state}")
