"""A burst of small transactions with many parts gets the longest details with its votes. No replica may stop."""

import asyncio
import contextlib

from ..rig import Cluster, expect, need, spawn, until
from ..rig.go import build_go

CORES, SECONDS = 2, 20
SHARDS, PARTS, TRANSACTIONS = 8, 64, 1000
PROGRAM = """package main

import ("context"; "crypto/rand"; "os"; "gavel.example/gavel.git/sdk/go/shard")

type wordy struct{}

func (wordy) Prepare(*shard.Store, shard.Part) (shard.Vote, error) {
	detail := make([]byte, 4096)
	rand.Read(detail)
	return shard.Yes(detail), nil
}
func (wordy) Abort(*shard.Store, shard.Part) error { return nil }
func (wordy) Commit(*shard.Store, shard.Part) error { return nil }

func main() {
	disk, err := shard.OpenDisk(os.Args[1] + ".db")
	if err != nil { panic(err) }
	panic((&shard.Server{Name: os.Args[1], Shard: wordy{}, Backend: disk}).Run(context.Background()))
}
"""


async def test() -> None:
    build_go("wordy", PROGRAM)
    cluster = Cluster(1, disk_mib=180)
    (node,) = cluster.replicas
    for name in map(str, range(SHARDS)):
        spawn(name, name, program="./wordy", GAVEL_ENDPOINTS=node.address)
        until("a shard", lambda name=name: cluster.has_shard(name))

    stream, parts = await node.stream(), [{"shard": str(n % SHARDS)} for n in range(PARTS)]
    calls = [{"transaction": {"key": str(n), "parts": parts, "vote_timeout_ms": 120_000}} for n in range(TRANSACTIONS)]
    with contextlib.suppress(EOFError):
        replies = await asyncio.gather(*(stream.ask({"submit_transaction": call}) for call in calls))
        print(need(sum("problem" not in reply for reply in replies), "none was taken"), "were taken")
    until("them to finish", lambda: not node.is_running() or node.status().get("open_transactions") == 0, 120)
    need(node.is_running() or "No space left" in node.log(), "it stopped for another reason")
    expect(node.is_running(), "votes' details filled the disk, and stopped the replica")
