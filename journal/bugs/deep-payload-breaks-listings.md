# A deeply nested payload made takes and listings unreadable

A model testing the API saved one with `--raw` in 0.2.0. From 300 levels `jq` could not read the take's answer, so the worker could not even fail the job, and from 1,500 Python could not read the list of jobs.

## Cause

HTTP refuses JSON of over 64 levels, but its answers embedded any bytes that were JSON.

## Fix

What HTTP would not take, it gives as `text`. A higher limit would have changed fewer answers, but parsers' own limits begin at about 64.

## Test

`regressions/run deep_payload_breaks_listings`.
