"""A program's standard error passes through a filter that holds it for 2 s. Its `gavel: give up` must end the job.

So must one that is not held, though a pipeline that the program has left behind prints something later.
"""

from ..rig import Cluster, expect, until

CORES, SECONDS = 1, 9
GIVE_UP = "echo 'gavel: give up' >&2; exit 1"
BEGINNINGS = {"held": "exec 2> >(sleep 2; cat >&2);", "followed": "echo late | (sleep 5; cat >&2) &"}


def test() -> None:
    cluster = Cluster(1)
    (node,) = cluster.replicas
    for name, beginning in BEGINNINGS.items():
        cluster.participant("worker", name, "--queue", name, "--", "bash", "-c", f"{beginning} {GIVE_UP}")
        node.save(name, queue=name)
        until("an ending", lambda key=name: (job := node.job(key))["state"] == "failed" or job["attempts"] > 1)
        expect(node.job(name)["attempts"] == 1, f"a job whose last line was {name} was run again")
