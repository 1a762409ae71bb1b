"""A schedule's put is held up by a cut. It is resent elsewhere with its key, and the schedule is then deleted.

A service now puts another schedule 4,200 times, which changes nothing. When the first copy arrives, the deleted
schedule must make no job. In the control there are 100 such puts.
"""

import http.client
import json
import time

import gavel

from ..rig import Cluster, drop, expect, heal, in_parallel, need, until

CORES, SECONDS = 2, 20
PATH, KEY = "/v1/schedules/report", {"idempotency-key": "first-put"}
BODY = {"cron": "* * * * * *", "job": {"queue": "reports", "payload": 0}}


def jobs_after_the_deletion(other_puts):
    with Cluster(1, gateways=1) as cluster:
        (leader,), (gateway,) = cluster.replicas, cluster.gateways
        first_copy = http.client.HTTPConnection(gateway.address, timeout=120)
        # A connection that has made no request is closed after 10 s, and the cut may last longer.
        first_copy.request("GET", "/v1/queues")
        first_copy.getresponse().read()
        drop(f"ip daddr {gateway.ip} tcp dport 7401")
        first_copy.request("PUT", PATH, json.dumps(BODY), KEY)

        until("the resent put", lambda: leader.call("PUT", PATH, BODY, headers=KEY)[0] == 200)
        with gavel.Client(leader.address, fixed_endpoints=True) as client:
            client.delete_schedule("report")
            before = client.get_queue("reports").ready
            in_parallel(lambda _: client.put_schedule("other", "@yearly", gavel.JobSpec("x")), range(other_puts), 32)
            heal()
            need(first_copy.getresponse().status == 200, "the first copy was refused")
            time.sleep(3)
            return client.get_queue("reports").ready - before


def test():
    need(jobs_after_the_deletion(100) == 0, "the control's schedule came back")
    jobs = jobs_after_the_deletion(4200)
    expect(jobs == 0, f"a schedule made {jobs} jobs after its deletion had been answered")
