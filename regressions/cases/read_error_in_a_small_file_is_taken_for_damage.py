"""A group of one cannot read one of its small files for one start. It must say so, and not call the file damaged."""

from ..rig import Cluster, expect
from ..rig.weak_sector import run_once_with_weak_sector

CORES, SECONDS = 1, 4


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas
    node.save("job")
    node.kill()
    for name in ("identity", "generations"):
        run_once_with_weak_sector(node, failures=1000, pattern=name, block=0)
        expect(f"{name} cannot be read" in node.log(), f"the read error in {name} is not what stopped it")
        expect("damaged" not in node.log(), "a read error was called damage")
    node.start()
    cluster.await_ready([node])
    expect(node.job("job")["state"] == "waiting", "it has lost a job")
