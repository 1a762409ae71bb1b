# After an upgrade, a busy worker stayed under the old rules

Found by a tester, on real processes.

## How it showed

A worker ran one long job across `gavel cluster upgrade`. The job was cancelled, and its key's next job started 3 s before its handler ended.

## Cause

The invitation to end its own attempts travelled only with other messages, and the first of those was the revocation.

## Fix

A line that owes the invitation is woken within 400 ms.

## Test

`a_busy_worker_is_invited_once_when_the_version_is_raised` in `crates/core/src/handler/tests/invitations.rs`, which fails without the fix.

## Cost

One message to each such worker.
