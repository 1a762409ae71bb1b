# A job that was "dismissed" still ran

Found by a model using the console.

## How it showed

On the page of a job that somebody had retried, *Dismiss* said "Dismissed", and the retry then ran. *Retry* said "Retried as", and nothing ran.

## Cause

A dismissal did not look at the chain. The console chose its buttons by the state alone, and ignored `duplicate`.

## Fix

A job that has a retry gets no dismissal. If its last retry is open or listed, the call is refused and names it. If the chain has ended, it succeeds, since nothing will run.
The handler looks for the retry as it checks a dismissal, and from version 6 on the state sends back one that a retry has overtaken since. The console offers no *Dismiss* there, and says "Already retried as".

## Cost

One more key in each dismissal's look-up. A script that dismissed such jobs now gets `invalid`.

## Tests

`a_job_is_not_called_dismissed_while_its_retry_may_run_or_is_listed` and `the_page_of_a_job_that_has_been_retried_promises_no_dismissal_and_no_new_run`, end to end;
`a_dismissal_that_a_retry_has_overtaken_is_checked_again`, in the state.
