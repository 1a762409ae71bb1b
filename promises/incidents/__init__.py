"""Short stories, each of one awkward fault or request, on a cluster of its own and under load from the real SDKs.

An incident is a function of a `Cluster` and a `Load`. It only acts and records: `check/incidents.py` judges the record.
"""

from . import (
    aborts,
    archives,
    attempts,
    batches,
    branches,
    bulk,
    clocks,
    combined,
    disks,
    endings,
    follow_ups,
    full_shelf,
    http_workers,
    jobs,
    keys,
    leases,
    limits,
    links,
    newcomers,
    newer_requests,
    operators,
    outbox,
    participants,
    power,
    reopening,
    requests,
    restores,
    retries,
    reverts,
    schedules,
    shelves,
    stuck,
    surroundings,
    tokens,
    upgrades,
    workers,
    zones,
)

# The longest come first, so that the others run beside them.
SUBJECTS = [combined, branches, power, reopening, upgrades, restores, reverts, attempts, workers, retries, follow_ups, keys]
SUBJECTS += [full_shelf, shelves, zones, tokens, limits, bulk, schedules, stuck, newcomers, outbox]
SUBJECTS += [leases, clocks, disks, links, requests, jobs, participants, operators]
SUBJECTS += [http_workers, archives, batches, aborts, endings, surroundings, newer_requests]
INCIDENTS = {incident.__name__: incident for subject in SUBJECTS for incident in subject.INCIDENTS}
