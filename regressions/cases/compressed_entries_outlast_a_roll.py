"""A cluster of the last release is rolled forward, back and forward again, and takes busy entries at each step.

Each release must read what the other has compressed. Such entries must also outlast a crash of every replica, reach one
that was away, and be in a backup.
"""

import itertools
import os
import shutil

from gavel import Client, JobSpec

from ..rig import GAVEL, Cluster, expect, gavel, need, until
from ..rig.cluster import Node
from ..rig.restores import back_up, take

CORES, SECONDS = 2, 8
RELEASED = os.environ.get("RELEASED_GAVEL", f"{GAVEL}-released")
BATCH = 500


class ReleasedCluster(Cluster):
    def _format(self) -> None:
        super()._format()
        for node in self.replicas:
            node.start = lambda node=node, start=node.start: node.options.setdefault("program", RELEASED) and start()


def copies_in_log(node: Node, text: str) -> int:
    return sum(path.read_bytes().count(text.encode()) for path in node.data.glob("log/*.log"))


def test() -> None:
    need(shutil.which(RELEASED), "run fixtures/build-release, or set RELEASED_GAVEL to the binary of 0.4.0")
    cluster, queues = ReleasedCluster(3), []

    def is_a_batch_compressed() -> bool:
        queues.append(queue := f"queue-{len(queues)}")
        payload = f"the payload of {queue}."
        jobs = [JobSpec(queue, f'"{payload}"'.encode(), key=f"{queue}-{nth}") for nth in range(BATCH)]
        with Client(cluster.leader().address) as client:
            client.enqueue_many(jobs)
        # Some replica has written all that was saved.
        return max(copies_in_log(node, payload) for node in cluster.replicas) < BATCH // 2

    def roll(nodes: list[Node], program: str) -> None:
        for node in nodes:
            node.process.terminate()
            node.process.wait()
            node.options["program"] = program
            node.start()
            cluster.await_ready(cluster.replicas)
            cluster.lead(node)
            until("an entry to be compressed", is_a_batch_compressed)

    def expect_every_job(nodes: list[Node]) -> None:
        for node, queue in itertools.product(nodes, queues):
            expect(node.read(f"/v1/queues/{queue}").get("ready") == BATCH, f"{node.name} has lost jobs of {queue}")

    roll(cluster.replicas, GAVEL)
    roll(cluster.replicas[:1], RELEASED)
    expect_every_job(cluster.replicas)
    roll(cluster.replicas[:1], GAVEL)
    until("the raise", lambda: gavel("cluster", "upgrade", *cluster.reach(), check=False).returncode == 0)

    cluster.without(cluster.leader())[0].kill()
    until("an entry to be compressed", is_a_batch_compressed)
    for node in cluster.replicas:
        node.kill()
    for node in cluster.replicas:
        node.start()
    cluster.await_ready(cluster.replicas)
    expect_every_job(cluster.replicas)

    back_up(cluster)
    attempt = until("an attempt", lambda: take(cluster.leader(), queues[-1]))
    expect(attempt["payload"] == f"the payload of {queues[-1]}.", f"a payload has changed: {attempt}")
    for node in cluster.replicas:
        node.kill()
    expect_every_job(Cluster(1, backup=["backup", "--rerun-jobs"]).replicas)
