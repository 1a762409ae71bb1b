# W10: `gavel worker` failed jobs unrun when it was short of open files

## How it showed

With 300 slots and the usual soft limit of 1,024, two thirds of 600 at-most-once jobs failed for good with "Too many open files".

## Cause

Each attempt held five descriptors, the limit was never raised, and a failure to start counted as the attempt's.

## Fix

The worker raises its soft limit, and refuses to start if the hard one is too low for its slots. Programs get the original limit back.
If files, processes or memory run short all the same, the attempt waits and tries again each second. That is safe, since a supervisor starts nothing until the worker holds its pipes.

## Test

Three tests about open files in `crates/cli/tests/e2e/workers.rs`: a low soft limit, a low hard limit, and a shortage while it runs. Each fails without the fix.

## Cost

A worker needs a hard limit of 4 for each slot, and 64 more.

## Attack

The original script holds. A supervisor that died while it started, as in the loader on a machine with no file to spare, still failed the attempt unrun.
It now says when it is ready, and until then any death postpones the attempt. `a_job_waits_while_its_supervisor_cannot_start` failed before; it breaks the loader with an empty library, since a test cannot exhaust a machine's files.
A program that dies in its own loader has been started, and looks like any other that exits with 127.

That fix was read by somebody else. Nothing runs before the worker's last byte, so a postponed attempt cannot run twice.
