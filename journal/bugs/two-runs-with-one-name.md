# Two lab runs that began together shared their witnesses

## How it showed

On a build server, `across::shares_inject_the_slow_faults_and_leave_no_rules_behind` failed once: after 120 s, all three replicas had still not formed a cluster. Their logs were not printed, and are lost.

## Cause

A run across machines was named by the microsecond in which its merge began, and its cluster and the witnesses in `/dev/shm` were named after the run. Five tests start such runs at once, on one machine. When two read the same microsecond, the later one's new disks are behind the other's witnesses. Its replicas rightly take them for stale, and wait.

This is an inference, from three things:

- Five merges were started together 80 times. The nearest two were under 10 µs apart in 9 of those, and 1 µs apart in 2.
- With the name forced to be the same, this test was run beside one other three times. Once it failed with the same errors, and the other passed.
- Founding itself did not stick in 1,073 starts with pauses, 278 with uneven syncs, or 1,469 of this test's own.

## Fix

The name has a random part. The error now gives the replica's reason, and a failed test prints its shares' logs.

## Test

`runs_that_begin_in_one_microsecond_have_different_names`, in `crates/lab/src/across/wire.rs`.

## Cost

None. A share's folder has a slightly different name.
