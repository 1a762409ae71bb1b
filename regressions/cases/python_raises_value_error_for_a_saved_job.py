"""A Python call has `sys.maxsize` as its deadline. If it raises, it must have sent nothing.

The control gets its error for a negative `max_attempts`.
"""

import sys

import gavel

from ..rig import Cluster, expect, need, within
from ..rig.restores import listed

CORES, SECONDS = 1, 3


def test():
    (node,) = Cluster(1).replicas
    client = gavel.Client(node.address)

    def is_saved_despite_an_error(job, deadline):
        try:
            client.enqueue_many([job], deadline=deadline)
        except (ValueError, gavel.BatchError):
            return within(1, lambda: listed(node, "waiting", job.queue))
        return False

    need(not is_saved_despite_an_error(gavel.JobSpec("control", max_attempts=-1), 40), "the control's job was saved")
    expect(not is_saved_despite_an_error(gavel.JobSpec("mail"), sys.maxsize), "the job was saved despite an error")
