# T3: a failed run's logs could be lost

## How it showed

In `retry_storm`, [a laggard once served nothing for 24 s](../runs/lab-findings.md). The logs were not kept, so [the cause](../decisions/catching-up.md#a-laggard-that-never-arrived) had to be found by reading.

## Cause

The next run in the same directory deleted them, as did `scripts/full-size-faults`. A failed test kept its directory, but that goes with a build server's checkout.

## Fix

`gavel-lab run` moves the logs and reports of a run that did not pass to `failed-N/`. The script keeps a dated copy. A failed test prints the last 60 lines of each log.

## Test

`the_next_run_keeps_the_logs_of_one_that_failed`, which failed before the fix.

## Cost

Failed runs' logs must be deleted by hand. Their histories and disks are still replaced.
