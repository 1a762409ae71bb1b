"""A Go worker on one processor has 512 handlers that compute for 12 s. None of its jobs may go to another worker.

The control has 16.
"""

from ..rig import Cluster, expect, need, spawn, until
from ..rig.go import build_go

CORES, SECONDS = 2, 45
PROGRAM = """package main

import (
	"context"
	"log"
	"os"
	"time"

	"gavel.example/gavel.git/sdk/go/worker"
)

func main() {
	w := &worker.Worker{Slots: 512}
	worker.Handle(w, os.Getenv("QUEUE"), func(context.Context, *worker.Attempt, []byte) (any, error) {
		for began := time.Now(); time.Since(began) < 12*time.Second; {
		}
		return nil, nil
	})
	log.Fatal(w.Run(context.Background()))
}
"""


def run_twice(cluster: Cluster, queue: str, count: int) -> int:
    (node,) = cluster.replicas
    keys = [f"{queue}-{number}" for number in range(count)]
    for key in keys:
        node.save(key, queue=queue)
    spawn(queue, program="./busy", GAVEL_ENDPOINTS=node.address, GOMAXPROCS="1", QUEUE=queue)
    until("the jobs to start", lambda: all(node.job(key)["attempts"] for key in keys))
    cluster.participant("worker", f"{queue}-heir", "--queue", queue, "--slots", "512", "--echo")
    until("the jobs to end", lambda: all(node.job(key)["state"] == "succeeded" for key in keys), seconds=90)
    return sum(node.job(key)["attempts"] > 1 for key in keys)


def test() -> None:
    build_go("busy", PROGRAM)
    cluster = Cluster(1)
    need(not run_twice(cluster, "control", 16), "the control's worker lost its lease")
    repeated = run_twice(cluster, "crowded", 512)
    expect(not repeated, f"a busy Go worker lost its lease, and {repeated} jobs ran twice")
