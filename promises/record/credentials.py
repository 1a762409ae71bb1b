"""Makes the certificates and tokens that every machine of a secured run must be given."""

import subprocess

from ..plan import REPLICAS, gateway_names
from .site import CLUSTER

HOLDERS = {"admin": "admin", "client": "client", "viewer": "viewer", "revoked": "client"}
PARTICIPANTS = {"shard": "shard", "probe": "shard", "prepared": "shard", "reserve": "shard", "worker": "worker"}
PARTICIPANTS |= {"gateway": "gateway"}


def make(gavel, folder, gateways):
    def run(*argv):
        subprocess.run([gavel, *argv, "--authority", folder], check=True, capture_output=True)

    run("certs", "init", "--cluster", CLUSTER, *REPLICAS)
    if gateways:
        run("certs", "issue", "--gateway", *gateway_names(gateways))
    for holder, role in (HOLDERS | PARTICIPANTS).items():
        name = f"{holder}-*" if holder in PARTICIPANTS else holder
        run("token", "create", "--role", role, "--name", name, "--out", folder / f"{holder}.token")
