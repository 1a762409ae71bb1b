# A restored cluster is closed until it is reopened

**The problem.** After a restore, an acknowledged `order-1` read as `not_found`, which invites its caller to send it again, and then it ran again. [Three proofs](../bugs/x2-what-a-restore-cannot-know.md) showed that a bare key cannot be judged.
They went on to assume that it must be *accepted*. But a refusal is never a wrong answer. A restore also lost next week's reminders, and succeeded beside the running cluster.

| option | |
| --- | --- |
| accept what cannot be judged, and warn | What we had. |
| refuse every unknown key until a person says otherwise | Safe, but it stops callers that can prove their keys new, and workers that finish by a transaction. |
| the same, except for what proves itself new | Chosen. An SDK's own key does, with its lineage, and so does the token of a current attempt. No clock is involved. |

**The state decides,** and the handler only passes on what the caller knows. A handler that lagged behind `reopen` would refuse after the command had returned, and could not tell whether an attempt is current.
The bit covers a transaction's job keys only if they derive from its own, which the state checks, so no SDK has to.

**The bit does not pass the horizon.** A late copy of a request that has run and been forgotten carries it too.

**A refusal that ends.** `key_expired` used to hold for every copy of a request. A closed cluster's does not, since a delayed copy can be taken after `reopen`. So it is marked, and gateways and SDKs keep their doubt.

**The cut-off** is the time of `reopen`: the latest of the cluster's, the command's, and `--now` carried forward. That replaces the provisional cut-off, which the first timed key fixed.
We meant to delete the 12 s wait too, but a client that is 9 s fast was promised cover. The wait moved from `restore`, where it held up all service, to `reopen`, where it has nearly always passed. The rule for evenly split clocks stays, because epochs and tokens need it.

## Delayed jobs

A job that is due after the restore's time is held with its due time by the wall clock, and gets a place in the log's time only at `reopen`. Converting at the restore would make it late by however long the first replica waits to be started.
Without `--now`, a slow restoring clock looks just like a late start, so a job that fell due over a minute before the start is lost then. With `--rerun-jobs` every delayed job is held, or a fast restoring clock would start it early.

This reverses [W3](../bugs/w3-delayed-job-runs-again-after-a-restore.md) and [X3](../bugs/x3-a-delayed-job-is-late-after-a-restore.md), whose proofs stand: the backup's time is taken on trust, and two marked tests show what that costs.
Losing every reminder at every restore was the greater harm. A job's own key as a second clock was rejected, since a caller may make it long before submitting.

## The rest

- **Old replicas.** `restore` opens a TCP connection to each, and no more: a paused replica greets nobody, and a greeting needs certificates. A new lineage does not shut an old one down, or a drill would kill production.
- **A key held twice.** One transaction's parts on a shard are numbered in a row, and are decided in order, so a gap shows two. So does any part beyond those in the backup. If the verdict came first, only the earlier part commits.
  The first version took the parts that an earlier restore had adopted for the backup's own, and an existing test of two restores caught it.

## How it was checked

In the simulator, clients resend every lost key in two restores of five, and the operator then reopens only at the end. `planted_bugs.rs` has ten bugs for these rules.
Seed 3071000396 found an older bug: a newcomer with a fast clock worked out which epochs to skip, kept the figure, and used it at an election long after. A second restore, from a backup that could not know, then got too low an epoch. The figure is now dropped once the first epoch has opened.
It never runs two lineages side by side, nor has a shard hold a key twice; unit tests and `old_replicas_serve_beside_a_restored_cluster` cover those.
