"""Waiting jobs take over half of each disk, and all are replaced while a follower is down. It must return at once."""

from ..rig import Cluster, disk_mib, expect, gavel, in_parallel, need, until
from ..rig.queues import noise

CORES, SECONDS = 3, 25
DISK_MIB, JOBS = 640, 3400
QUEUES = [f"queue-{number}" for number in range(8)]


def test():
    flags = "--log-mib", 16, "--snapshot-every-mib", 8, "--backlog-mib", 64, "--shelf-gib", 1
    cluster = Cluster(3, *flags, disk_mib=DISK_MIB)
    leader, payload = cluster.leader(), noise(100_000)
    follower = cluster.without(leader)[0]

    def fill(name):
        in_parallel(lambda n: leader.save(f"{name}-{n}", payload, queue=QUEUES[n % 8]), range(JOBS), threads=4)

    def cancel(queue):
        return gavel("job", "cancel", "--queue", queue, *cluster.reach([leader]), check=False).returncode == 0

    fill("old")
    follower.job(f"old-{JOBS - 1}")
    follower.kill()
    need(disk_mib(follower.data) > DISK_MIB / 2, "two copies would fit")
    for queue in QUEUES:
        until(f"{queue} to be emptied", lambda queue=queue: cancel(queue))
    fill("new")

    follower.start()
    until("the replica to serve or exit", lambda: not follower.is_running() or follower.is_ready())
    expect(follower.is_running(), "the returning replica filled its disk and stopped")
    expect(not any((follower.data / "damaged").glob("*/keys")), "it was rebuilt")
    states = {(name, follower.job(f"{name}-{n}")["state"]) for name in ("old", "new") for n in range(0, JOBS, 17)}
    expect(states == {("old", "cancelled"), ("new", "waiting")}, f"its answers are {states}")
