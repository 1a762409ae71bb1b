"""Programs exit at once, but leave a filter that ends shortly before the timeout. Each must end as it said."""

from ..rig import Cluster, expect, until

CORES, SECONDS = 1, 7
LEFT_BEHIND = "echo x | (sleep 4.6; echo late) &"
PROGRAMS = {"failed": f"{LEFT_BEHIND} echo boom >&2; exit 1", "succeeded": f"{LEFT_BEHIND} echo done"}


def test() -> None:
    cluster = Cluster(1)
    (node,) = cluster.replicas
    for state, program in PROGRAMS.items():
        cluster.participant("worker", state, "--queue", state, "--", "bash", "-c", program)
        node.save(state, queue=state, timeout_ms=5000, at_most_once=True)
    until("both to end", lambda: all(node.job(key)["state"] not in ("waiting", "running") for key in PROGRAMS))

    jobs = [node.job(key) for key in PROGRAMS]
    expect(all(job["state"] == job["key"] for job in jobs), f"a program that had exited was timed out: {jobs}")
    expect("boom" in node.job("failed")["error"], "the failure has lost its reason")
    expect(node.job("succeeded")["result"] == "done\nlate\n", "the filter was cut short")
