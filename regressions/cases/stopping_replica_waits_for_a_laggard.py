"""A replica of three is asked to stop, under load, while another is seconds from catching up. It must wait for that."""

from ..rig import Cluster, Writers, expect, need, now, until, within
from .laggard_catches_up_in_its_own_lane import leave_behind

CORES, SECONDS = 2, 12


def test() -> None:
    cluster = Cluster(3)
    laggard, leader, stopped = cluster.replicas
    leave_behind(cluster, laggard, leader)
    missed = leader.status()["applied_index"]
    laggard.start()

    def is_seen_to_lag() -> bool:
        seen = stopped.read("/v1/cluster")["replicas"][0]
        return seen["condition"] != "silent" and (seen["lag_ms"] or 0) > 1000

    until("the laggard to be seen behind", is_seen_to_lag)
    with Writers(4 * [leader]) as writers:
        stopped.process.terminate()
        need(laggard.status()["applied_index"] < missed, "the laggard has caught up already")
        until("the replica to stop", lambda: not stopped.is_running(), 30)
        expect(laggard.status()["applied_index"] >= missed, "a replica stopped while the majority needed a laggard")
        since = now()
        expect(within(5, lambda: writers.have_saved(since)), "writes did not go on after the stop")
    expect(stopped.process.returncode == 0, "the stop was not clean")
    expect("stopping although" not in stopped.log(), "it waited for longer than the laggard needed")
    expect(all(laggard.job(key).get("state") == "waiting" for key in list(writers.keys)), "a saved job was lost")
