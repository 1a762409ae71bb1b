"""A Go shard's `Commit` writes a key from its payload, which `Prepare` has not touched. The shard must go on.

The control's key is short.
"""

from pathlib import Path

from ..rig import Cluster, expect, need, spawn, until
from ..rig.go import build_go

CORES, SECONDS = 2, 20
PROGRAM = """package main

import ("context"; "gavel.example/gavel.git/sdk/go/shard")

type marks struct{}

func (marks) Prepare(*shard.Store, shard.Part) (shard.Vote, error) { return shard.Yes(nil), nil }
func (marks) Abort(*shard.Store, shard.Part) error { return nil }
func (marks) Commit(store *shard.Store, part shard.Part) error {
	store.Put(string(part.Payload), nil)
	return nil
}

func main() {
	disk, err := shard.OpenDisk("marks.db")
	if err != nil { panic(err) }
	panic((&shard.Server{Name: "marks", Shard: marks{}, Backend: disk}).Run(context.Background()))
}
"""


def test():
    build_go("marks", PROGRAM)
    cluster = Cluster(1)
    (node,) = cluster.replicas
    shard = spawn("marks", program="./marks", GAVEL_ENDPOINTS=node.address)
    until("the shard", lambda: cluster.has_shard("marks"))

    def survives(key, payload):
        def is_applied():
            return node.transact(key, {"marks": payload}, vote_timeout_ms=30_000)[1].get("applied")

        until("the shard to apply it or stop", lambda: is_applied() or shard.poll() is not None)
        return shard.poll() is None

    need(survives("control", "k"), "the control stopped the shard")
    expect(survives("long", "k" * 70_000), f"one payload stopped the shard: {Path('marks.log').read_text()!r}")
