"""Any client may send an expression that matches only times which daylight saving skips. Refusing it must be cheap.

The control never matches for another reason.
"""

import os
from pathlib import Path

from ..rig import Cluster, expect, need

CORES, SECONDS = 1, 6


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

    def listing_s(timezone):
        """Unless 15 March is a Sunday, this matches only in New York's gap."""
        schedule = {"cron": "* * 2 8-15 3 +SUN", "timezone": timezone, "job": {"queue": "default", "payload": 0}}
        for number in range(500):
            need(node.call("PUT", f"/v1/schedules/s{number}", schedule)[0] == 200, "a schedule was refused")
        before = processor_s()
        for _ in range(10):
            node.read("/v1/schedules?limit=500")
        return processor_s() - before

    with_no_gap, with_gaps = listing_s("Etc/GMT+5"), listing_s("America/New_York")
    print(f"{with_no_gap:.2f} s with no gap, and {with_gaps:.2f} s with gaps")
    expect(with_gaps < 3 * with_no_gap + 0.3, "next ticks cost many times more to find beyond gaps")
