"""A directory of 0.1.0's has room to convert its snapshot and keys, but not the log after them. It must be left alone.

The control has 64 MiB more.
"""

import shutil
from pathlib import Path

from ..rig import MIB, expect, need, shell, spawn, until
from ..rig.disks import mount

CORES, SECONDS = 1, 2
FIXTURE = Path(__file__).parents[2] / "fixtures/format-4/killed.tar.xz"


def is_upgraded(name, spare_bytes):
    disk = mount(Path(name).resolve(), 256)
    shell(f"tar --no-same-owner -C {disk} -xf {FIXTURE} r1")
    data = disk / "r1"
    keys = sum(path.stat().st_blocks * 512 for path in data.glob("keys/**/*") if path.is_file())
    free = 64 * MIB + 2 * ((data / "snapshot").stat().st_size + keys) + spare_bytes
    (disk / "ballast").write_bytes(bytes(shutil.disk_usage(disk).free - free))

    def is_marked():
        return not (data / "identity").read_text().startswith("format 4")

    cluster = (data / "identity").read_text().split()[3]
    peers = ",".join(f"r{n}=127.0.0.1:750{n}" for n in (1, 2, 3))
    flags = "--name", "r1", "--cluster", cluster, "--data", data, "--witness", f"{name}.witness", "--peers", peers
    replica = spawn(disk, "server", *flags, "--listen", "127.0.0.1:7401")
    until("the replica to upgrade or exit", lambda: replica.poll() is not None or is_marked())
    replica.kill()
    replica.wait()
    need(is_marked() or "Nothing has been changed" in Path(f"{name}.log").read_text(), "it exited for another reason")
    return is_marked()


def test():
    need(is_upgraded("control", 64 * MIB), "the control failed")
    expect(not is_upgraded("tight", 16 << 10), "the check for room left out the log after the snapshot")
