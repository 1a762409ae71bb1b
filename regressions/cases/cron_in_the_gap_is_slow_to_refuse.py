"""Any client may send an expression that matches only times which daylight saving skips. Refusing it must be cheap.

The control never matches for another reason.
"""

import os
from pathlib import Path

from ..rig import Cluster, expect, need

CORES, SECONDS = 1, 3


def test():
    (node,) = Cluster(1).replicas

    def processor_s():
        return sum(map(int, Path(f"/proc/{node.process.pid}/stat").read_text().split()[13:15])) / os.sysconf(
            "SC_CLK_TCK"
        )

    def cost_s(cron):
        before = processor_s()
        schedule = {"cron": cron, "timezone": "America/New_York", "job": {"queue": "default", "payload": 0}}
        status, answer = node.call("PUT", "/v1/schedules/never", schedule, timeout=60)
        print(answer, f"{processor_s() - before:.2f} s")
        need(status == 400, "it was not refused")
        return processor_s() - before

    need(cost_s("0 0 30 2 *") <= 0.1, "the control failed")
    expect(cost_s("* * 2 8-14 3 +SUN") <= 0.1, "refusing one expression took over 0.1 s of the processor")
