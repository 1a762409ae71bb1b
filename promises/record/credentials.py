"""Makes the certificates and tokens that every machine of a secured run must be given."""

import subprocess

from ..plan import REPLICAS, gateway_names
from .site import CLUSTER

HOLDERS = {"admin": "admin", "client": "client", "viewer": "viewer", "revoked": "client"}
PARTICIPANTS = {"shard": "shard", "probe": "shard", "prepared": "shard", "reserve": "shard", "worker": "worker"}
PARTICIPANTS |= {"gateway": "gateway"}


def _run(gavel, folder, *argv):
    subprocess.run([gavel, *argv, "--authority", folder], check=True, capture_output=True)


def make(gavel, folder, gateways):
    _run(gavel, folder, "certs", "init", "--cluster", CLUSTER, *REPLICAS)
    if gateways:
        _run(gavel, folder, "certs", "issue", "--gateway", *gateway_names(gateways))
    make_tokens(gavel, folder)


def make_tokens(gavel, folder):
    for holder, role in (HOLDERS | PARTICIPANTS).items():
        name = f"{holder}-*" if holder in PARTICIPANTS else holder
        _run(gavel, folder, "token", "create", "--role", role, "--name", name, "--out", folder / f"{holder}.token")
