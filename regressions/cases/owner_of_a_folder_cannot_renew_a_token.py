"""A token in a user's own folder belongs to root. That user must be able to replace it, as under release 0.2.0.

In the control it belongs to the user.
"""

import os
import shutil
import subprocess
from pathlib import Path

from ..rig import GAVEL, expect, need

CORES, SECONDS = 1, 1
ROOT, USER = 0, 65532


def run_as(user, *arguments):
    command = ["./gavel", *arguments, "--authority", "authority"]
    return subprocess.run(command, user=user, group=user, extra_groups=[], capture_output=True, text=True)


def renew(owner, file):
    create = ["token", "create", "--role", "client", "--name", "shop", "--out", file]
    need(run_as(USER, *create).returncode == 0, "the first token was not written")
    os.chown(file, owner, owner)
    return run_as(USER, *create)


def test():
    shutil.copy(GAVEL, "gavel")
    os.chown(".", USER, USER)
    Path().chmod(0o755)
    need(run_as(USER, "certs", "init", "r1").returncode == 0, "there is no authority")
    need(renew(USER, "control").returncode == 0, "the control was not renewed")
    renewed = renew(ROOT, "token")
    expect(renewed.returncode == 0, f"the folder's owner cannot renew the token: {renewed.stderr}")
