"""During an upgrade the `gavel` command is new, and the survivor of an outage may still run 0.4.0. It must list."""

import shutil

from ..rig import expect, gavel, need, until
from .new_command_cannot_back_up_the_last_release import RELEASED, ReleasedCluster

CORES, SECONDS = 1, 6


def test() -> None:
    need(shutil.which(RELEASED), "run fixtures/build-release, or set RELEASED_GAVEL to the binary of 0.4.0")
    cluster = ReleasedCluster(3)
    survivor, *others = cluster.replicas
    survivor.save("job", queue="shipping")
    for node in others:
        node.kill()
    until("the survivor to notice", lambda: not survivor.is_ready())
    listing = gavel("queue", "list", *cluster.reach(), check=False)
    expect("shipping" in listing.stdout, f"`gavel queue list` gives no list: {listing.stderr}")
