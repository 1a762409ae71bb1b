"""Makes the certificates and tokens that every machine of a secured run must be given."""

import subprocess

from ..plan import REPLICAS
from .site import CLUSTER

HOLDERS = {"admin": "admin", "client": "client", "viewer": "viewer", "revoked": "client"}
PARTICIPANTS = {"shard": "shard", "probe": "shard", "prepared": "shard", "reserve": "shard", "worker": "worker"}


def make(gavel, folder):
    def run(*argv):
        subprocess.run([gavel, *argv, "--authority", folder], check=True, capture_output=True)

    run("certs", "init", "--cluster", CLUSTER, *REPLICAS)
    for holder, role in (HOLDERS | PARTICIPANTS).items():
        name = f"{holder}-*" if holder in PARTICIPANTS else holder
        run("token", "create", "--role", role, "--name", name, "--out", folder / f"{holder}.token")
