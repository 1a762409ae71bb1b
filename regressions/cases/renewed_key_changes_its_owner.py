"""Under Compose a replica's files belong to its container's user, who must still own them after root renews them."""

import os
from pathlib import Path

from ..rig import expect, gavel, need

CORES, SECONDS = 1, 1
USER = 65532


def test():
    gavel("certs", "init", "r1", "--authority", "authority")
    key = Path("authority/r1/replica.pem")
    for path in key.parent, *key.parent.iterdir():
        os.chown(path, USER, USER)
    before = key.read_bytes()
    gavel("certs", "renew", "--authority", "authority")
    need(key.read_bytes() != before, "nothing was renewed")
    owner = key.stat().st_uid
    expect(owner == USER, f"the renewed key belongs to user {owner}, and its replica runs as {USER}")
