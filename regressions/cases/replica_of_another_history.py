"""A group runs on its current disks, then on old ones, and then two replicas return to the current ones.

The third stays out with its disk, a chain and a standby refuse to mix the two, and the runbook mends the group.
"""

import shutil

from ..rig import Cluster, expect, gavel, spawn, until

CORES, SECONDS = 2, 6


def boot(cluster: Cluster, save_as: str, load: dict[str, str]) -> None:
    for node in cluster.replicas:
        node.kill()
    for node in cluster.replicas:
        node.witness.unlink()
        shutil.copytree(node.data, f"{save_as}-{node.name}")
        if node.name in load:
            shutil.rmtree(node.data)
            shutil.copytree(f"{load[node.name]}-{node.name}", node.data)
    for node in cluster.replicas:
        node.start()
    cluster.await_ready(cluster.replicas[:2])


def test() -> None:
    cluster = Cluster(3)
    a, b, odd = cluster.replicas
    boot(cluster, "old", {})
    cluster.await_ready([odd])
    a.save("current")
    boot(cluster, "current", {"r1": "old", "r2": "old", "r3": "old"})
    odd.save("mistaken")
    odd.save("makes-that-known-to-be-committed")
    gavel("cluster", "backup", "mistaken.backup", *cluster.reach())
    standby = spawn(cluster.folder / "standby", "standby", "--data", "copy", *cluster.reach())
    cluster.others.append(standby)
    until("a first copy", lambda: "up to date" in (cluster.folder / "standby.log").read_text())
    boot(cluster, "mistaken", {"r1": "current", "r2": "current"})

    note = odd.data / "another-history"
    until("the third to join or stay out", lambda: note.exists() or odd.is_ready())
    expect(not odd.is_ready(), "replicas of two histories serve as one group")
    until("the status to say so", lambda: "Another history is on the disk of r3" in str(a.read("/v1/cluster")))
    expect(b.job("current").get("state") == "waiting", "a saved job was lost")
    increment = gavel("cluster", "backup", "next", "--since", "mistaken.backup", *cluster.reach(), check=False)
    expect("gone back in time" in increment.stderr, "a backup continued another history")
    until("the standby to refuse for good", (cluster.folder.parent / "copy/another-history").exists)

    gavel("cluster", "backup", "lost.backup", "--replica", odd.name, *cluster.reach())
    kept = gavel("cluster", "verify", "lost.backup", "--json").stdout
    expect('"open_jobs":0' not in kept.replace(" ", ""), "the replica that stays out gives no backup of its work")
    odd.wipe()
    odd.start()
    cluster.await_ready([odd])
    expect(odd.job("current").get("state") == "waiting", "the rebuilt replica lacks a saved job")
