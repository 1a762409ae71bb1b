"""A Python program makes a `TransactionSpec` with a list of jobs, adds one to that list, and then sends the spec.

In 0.2.0 the transaction had that job. The control adds the job before it makes the spec.
"""

import gavel

from ..rig import Cluster, expect, need

CORES, SECONDS = 1, 2


def test():
    (node,) = Cluster(1).replicas
    jobs = [gavel.JobSpec("ship")]
    early = gavel.TransactionSpec(jobs=jobs)
    jobs.append(gavel.JobSpec("invoice"))
    with gavel.Client(node.address) as client:
        control, outcome = client.transact_many([gavel.TransactionSpec(jobs=jobs), early])
    need(control.committed and len(control.jobs) == 2 and outcome.committed, "the control lacks a job")
    expect(len(outcome.jobs) == 2, "it committed without the job that was added")
