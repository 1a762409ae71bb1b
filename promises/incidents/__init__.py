"""Short stories, each of one awkward fault or request, on a cluster of its own and under load from the real SDKs.

An incident is a function of a `Cluster` and a `Load`. It only acts and records: `check/incidents.py` judges the record.
"""

from . import clocks, combined, disks, jobs, leases, links, operators, participants, power, requests, restores

# The longest come first, so that the others run beside them.
INCIDENTS = {
    incident.__name__: incident
    for subject in (combined, power, restores, leases, clocks, disks, links, requests, jobs, participants, operators)
    for incident in subject.INCIDENTS
}
