"""A replica must start in a group of each size that the Helm chart offers."""

import json

from ..marks import ROOT
from ..rig import PEER_PORT, expect, gavel, shell, spawn, until

CORES, SECONDS = 1, 2


def starts(count):
    own = ["--name", "r1", "--cluster", "shop", "--data", f"group-of-{count}"]
    gavel("cluster", "init", *own, *["--alone"] * (count == 1))
    peers = ",".join(f"r{n}=127.0.0.{n}:{PEER_PORT}" for n in range(1, count + 1))
    replica = spawn(f"group-of-{count}", "server", *own, "--witness", f"{count}.witness", "--peers", peers)
    until("the replica to listen or exit", lambda: replica.poll() is not None or str(PEER_PORT) in shell("ss -Hltn"))
    has_started = replica.poll() is None
    replica.kill()
    replica.wait()
    return has_started


def test():
    schema = json.loads((ROOT / "deploy/helm/values.schema.json").read_text())
    refused = [n for n in schema["properties"]["replicas"]["properties"]["count"]["enum"] if not starts(n)]
    expect(not refused, f"the chart offers groups of {refused}, whose replicas refuse to start")
