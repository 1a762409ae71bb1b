# A bulk retry took a job that had been dismissed meanwhile

It was a lead from a model's review. The model fixing the state showed it on real processes.

## How it showed

A bulk retry had begun on 600 lost jobs. Four near the end of the list were dismissed, with success, and were then retried.

## Cause

A bulk change finds up to 10,000 jobs at a time, and then sends an ordinary retry for each. A dismissed job may still be retried by name, so nothing refused those.

## Fix

For a retry that is part of a bulk change, the handler also looks up the job's dismissal, and the log refuses it as it does a second retry. That needs no gate.
From cluster version 6, the state also sends it back to be checked again if the dismissal may have come after that look-up.

It costs one more key in each such look-up.

## Tests

`regressions/run bulk_retry_takes_a_dismissed_job`, and `a_bulk_retry_that_a_dismissal_overtakes_must_look_again`.
