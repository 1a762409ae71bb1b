"""An empty replica has room for the pages of many small keys, but not for their index. It must wait, and not exit."""

from ..rig import Cluster, expect, in_parallel, shell, until

CORES, SECONDS = 4, 30
JOBS = [{"queue": "default", "payload": 0}] * 1000


def test():
    cluster = Cluster(3, "--log-mib", 8, "--snapshot-every-mib", 4, disk_mib=1500)
    leader = cluster.leader()
    follower = cluster.without(leader)[0]
    follower.wipe()
    cluster.echo_worker(slots=4000)

    def finish(number):
        until("a batch to be saved", lambda: leader.transact(f"{number}", {}, jobs=JOBS)[0] == 200)
        until("a short backlog", lambda: leader.status().get("open_jobs", 0) < 30_000)

    in_parallel(finish, range(3500), threads=4)
    pages = sum(file.stat().st_size for file in leader.data.glob("keys/*.pages"))
    shell(f"mount -o remount,size={pages + (22 << 20)} {follower.data.parent}")
    follower.start()
    until("it to exit or to ask for room", lambda: not follower.is_running() or "has no room" in follower.log())
    expect(follower.is_running(), "the index filled the disk, and the replica exited")
    shell(f"mount -o remount,size={pages + (100 << 20)} {follower.data.parent}")
    cluster.await_ready([follower])
