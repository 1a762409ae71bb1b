"""The running replicas' snapshots rot, and then an emptied one needs a copy. They have the state, and must not stop."""

from ..rig import Cluster, expect, flip_bit, until
from ..rig.queues import finish_jobs

CORES, SECONDS = 1, 8


def test():
    cluster = Cluster(3, "--log-mib", 4, "--snapshot-every-mib", 1)
    leader = cluster.leader()
    emptied = cluster.without(leader)[0]
    senders = cluster.without(emptied)
    finish_jobs(leader, [f"job-{n}" for n in range(300)], 60_000)
    emptied.wipe()
    for sender in senders:
        sender.job("job-299")
        flip_bit(sender.data / "snapshot", 20)

    def all_run():
        return all(sender.is_running() for sender in senders)

    emptied.start()
    until("the replica to serve, or a sender to exit", lambda: emptied.is_ready() or not all_run())
    expect(all_run(), "a sender stopped for its damaged snapshot")
