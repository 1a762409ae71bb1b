"""A Go and a Python worker are connected to their cluster, when their address leads to another for a moment.

A job that they then end with `Finish` must keep its other attempts. The control is `gavel worker` with `--completes`.
"""

import threading

import gavel

from ..rig import GAVEL, Cluster, expect, need, spawn, until, within
from ..rig.balancer import Balancer
from ..rig.go import build_go

CORES, SECONDS = 2, 20
QUEUES = "command", "go", "python"
PROGRAM = """package main

import ("context"; gavel "gavel.example/gavel.git/sdk/go"; "gavel.example/gavel.git/sdk/go/worker")

func main() {
	w := &worker.Worker{}
	worker.Handle(w, "go", func(ctx context.Context, attempt *worker.Attempt, _ any) (any, error) {
		return nil, attempt.Finish(ctx, nil, gavel.TransactionSpec{Jobs: []gavel.JobSpec{{Queue: "next"}}})
	})
	panic(w.Run(context.Background()))
}
"""


def test():
    build_go("finisher", PROGRAM)
    (own,), (other,) = Cluster(1).replicas, Cluster(1).replicas
    balancer = Balancer(own)
    variables = {"GAVEL_ENDPOINTS": balancer.address, "GAVEL_FIXED_ENDPOINTS": "true"}
    finish = f'{GAVEL} txn submit --job next=0 --completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN"'
    spawn("command", "worker", "--queue", "command", "--", "sh", "-c", finish, **variables)
    spawn("go", program="./finisher", **variables)
    worker = gavel.Worker(balancer.address, fixed_endpoints=True)
    worker.handler("python")(lambda _: gavel.Finish(jobs=[gavel.JobSpec("next")]))
    threading.Thread(target=worker.run, daemon=True).start()
    until("the workers", lambda: all(own.read(f"/v1/queues/{queue}")["workers"] for queue in QUEUES))

    balancer.node = other
    for queue in QUEUES:
        own.save(queue, queue=queue)
    within(5, lambda: all(own.job(queue)["error"] for queue in QUEUES))
    balancer.node = own
    until("the jobs to end", lambda: all(own.job(queue)["state"] in ("succeeded", "failed") for queue in QUEUES))

    failed = [queue for queue in QUEUES if own.job(queue)["state"] == "failed"]
    need("command" not in failed, "the control's job failed")
    expect(not failed, f"a sound job failed for good with attempts to spare, under: {', '.join(failed)}")
