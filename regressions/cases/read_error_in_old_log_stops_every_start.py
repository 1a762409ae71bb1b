"""A follower's oldest file of the log, which a snapshot covers, answers reads with EIO. That must cost only that log.

The same in its snapshot or its newest log must cost only a rebuild. The control is a flipped bit on the other follower.
"""

from pathlib import Path

from ..rig import Cluster, expect, flip_bit, need, shell, until
from ..rig.queues import finish_jobs

CORES, SECONDS = 1, 8
BAD_SECTOR = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_bad(int file, off64_t offset) {
    struct stat it;
    return !fstat(file, &it) && S_ISREG(it.st_mode) && it.st_dev == DEVICE && it.st_ino == INODE && offset < 4096;
}

ssize_t read(int file, void *into, size_t length) {
    return is_bad(file, lseek(file, 0, SEEK_CUR)) ? (errno = EIO, -1) : syscall(SYS_read, file, into, length);
}

ssize_t pread64(int file, void *into, size_t length, off64_t offset) {
    return is_bad(file, offset) ? (errno = EIO, -1) : syscall(SYS_pread64, file, into, length, offset);
}
"""


def oldest_segment(node):
    node.job("job-1199")
    node.kill()
    segments = [it for it in sorted((node.data / "log").glob("*.log")) if int(it.stem) and it.stat().st_size > 8192]
    need(len(segments) > 3 and (node.data / "snapshot").exists(), "there is no old log")
    return segments[0]


def start_with_bad_sector(node, path):
    bad = path.stat()
    shell(f"cc -shared -fPIC -DDEVICE={bad.st_dev} -DINODE={bad.st_ino} -o bad_sector.so -x c -", BAD_SECTOR)
    node.options["LD_PRELOAD"] = str(Path("bad_sector.so").resolve())
    node.start()
    until("the replica to serve or exit", lambda: not node.is_running() or node.is_ready())
    need(node.is_running() or "Input/output error" in node.log(), "it exited for another reason")
    expect(node.is_running(), "the replica exits with an input/output error")
    expect(node.job("job-1199")["state"] == "succeeded", "it has lost a job")


def test():
    cluster = Cluster(3, "--snapshot-every-mib", 8)
    leader = cluster.leader()
    control, follower = cluster.without(leader)
    finish_jobs(leader, [f"job-{n}" for n in range(1200)], 60_000)
    flip_bit(oldest_segment(control), 60)
    control.start()
    cluster.await_ready([control])

    start_with_bad_sector(follower, oldest_segment(follower))
    expect(not any(follower.data.glob("damaged/*/keys")), "old log cost a rebuild")
    for pattern in ("snapshot", "log/*.log"):
        follower.kill()
        start_with_bad_sector(follower, max(follower.data.glob(pattern)))
