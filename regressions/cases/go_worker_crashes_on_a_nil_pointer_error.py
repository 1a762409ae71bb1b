"""A Go handler returns a nil pointer as its error, which is a common slip. That must fail only its own attempt.

In the control the error's type has no `Unwrap`. An at-most-once job runs beside each.
"""

from ..rig import Cluster, expect, need, spawn, until, within
from ..rig.go import build_go

CORES, SECONDS = 2, 30
PROGRAM = """package main

import (
	"context"
	"io/fs"
	"log"
	"net"
	"time"

	"gavel.example/gavel.git/sdk/go/worker"
)

func main() {
	w := &worker.Worker{Slots: 4}
	worker.Handle(w, "default", func(_ context.Context, _ *worker.Attempt, kind string) (any, error) {
		switch kind {
		case "plain":
			return nil, (*net.ParseError)(nil)
		case "wrapping":
			return nil, (*fs.PathError)(nil)
		}
		time.Sleep(3 * time.Second)
		return nil, nil
	})
	log.Fatal(w.Run(context.Background()))
}
"""


def neighbours_state(node, kind):
    node.save(neighbour := f"beside-{kind}", "sound", at_most_once=True)
    until("the sound job to start", lambda: node.job(neighbour)["attempts"])
    node.save(kind, kind, max_attempts=1)
    within(20, lambda: node.job(neighbour)["state"] != "running")
    return node.job(neighbour)["state"]


def test():
    build_go("nil", PROGRAM)
    (node,) = Cluster(1).replicas
    worker = spawn("worker", program="./nil", GAVEL_ENDPOINTS=node.address)
    need(neighbours_state(node, "plain") == "succeeded" and worker.poll() is None, "the control failed")
    state = neighbours_state(node, "wrapping")
    expect(worker.poll() is None, f"a handler's error ended the worker, and the job beside it is {state}")
