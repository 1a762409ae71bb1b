"""The leader's disk alone is short of room, and takes 18 s over a snapshot. Its log's syncs are quick.

The other two are a sound majority, so writes must go on within 5 s. In the control that disk is as slow, but has room.
"""

import base64
import itertools
import random
import time
from pathlib import Path

from ..rig import Cluster, disks, expect, fill, need, now, shell

CORES, SECONDS = 2, 50
PAYLOAD = base64.b64encode(random.Random(1).randbytes(37_500)).decode()


def longest_gap(free_mib):
    with Cluster(3, disk_mib=1500) as cluster:
        leader, follower, thin = *cluster.replicas[:2], cluster.folder / "thin"
        leader.kill()
        leader.options |= {"LD_PRELOAD": str(Path("thin_disk.so").resolve()), "THIN_WHILE": str(thin)}
        leader.start()
        cluster.lead(leader)
        for number in range(180):
            leader.save(f"waiting-{number}", PAYLOAD * 10)
        time.sleep(2)
        thin.touch()
        if free_mib:
            fill(leader.data.parent, free_mib << 20)
        times, numbers = [now()], itertools.count()
        while now() < times[0] + 20:
            key = f"brief-{next(numbers)}"
            if follower.submit(key, PAYLOAD)[0] == 200:
                times.append(now())
                follower.call("POST", f"/v1/jobs/{key}/cancel")
            time.sleep(0.005)
        for replica in cluster.replicas:
            shell(f"umount --lazy {replica.data.parent}")
        return max(later - earlier for earlier, later in itertools.pairwise([*times, times[0] + 20]))


def test():
    shell(f"cc -shared -fPIC -o thin_disk.so {disks.SOURCE.with_name('thin_disk.c')}")
    control = longest_gap(free_mib=None)
    need(control < 5, f"in the control, nothing was saved for {control:.1f} s")
    gap = longest_gap(free_mib=170)
    expect(gap < 5, f"a sound majority saved nothing for {gap:.1f} s")
