"""With `--lasting-witness`, a bare majority serves after one of it has rebooted, and an old disk is still found out."""

import shutil
import uuid
from pathlib import Path

from ..rig import Cluster, expect, shell, until, within

CORES, SECONDS = 2, 3


def reboot(node, disk=None):
    node.kill()
    if disk:
        shutil.rmtree(node.data)
        shutil.copytree(disk, node.data)
    boot = uuid.uuid4()
    Path(f"boot-{boot}").write_text(f"{boot}\n")
    shell(f"mount --bind boot-{boot} /proc/sys/kernel/random/boot_id")
    node.start()


def test():
    cluster = Cluster(3)
    node, rebooted, dead = cluster.replicas
    device = Path("second-device").resolve()
    shell(f"mkdir {device} && mount -t tmpfs -o size=1m witness {device}")
    rebooted.kill()
    rebooted.arguments[rebooted.arguments.index(rebooted.witness)] = device / "witness"
    rebooted.arguments.append("--lasting-witness")
    rebooted.start()
    cluster.await_ready([rebooted])
    dead.kill()
    node.save("before")

    rebooted.kill()
    shutil.copytree(rebooted.data, "old-disk")
    reboot(rebooted)
    expect(within(5, lambda: node.submit("after")[0] == 200), "a majority saved nothing for 5 s after a reboot")

    reboot(rebooted, "old-disk")
    until("the replica to answer", lambda: rebooted.status().get("role"))
    expect("behind its witness" in rebooted.log(), "an old disk was not found out")
    expect(node.submit("on-an-old-disk")[0] != 200, "an old disk counted in a majority")
