# A directory that was left made up a majority

## How it showed

In a schedule among the unit tests, and in no release. Of five, `c` was moved by a copy, and saved an entry with `a` and `b`. Then `a` and `b` were wiped, and `c` was started on what it had left.
It served with `d` and `e`, without the entry, although the directory that had it still existed. That is three lost disks, but each was known to be lost, and the group used to wait for an operator.

## Cause

[A replica that has given way](an-unseated-replica-hid-its-log.md) counted by its own roll call whenever no other had a better log.

## Fix

It does so only if a majority counts without it. That is the only case in which the others need it, and they would otherwise have served from a log that is no better.

## Test

`a_directory_that_was_left_does_not_make_up_a_majority_by_a_roll` fails without the fix. `directories_that_were_left_with_the_best_log_do_not_hold_up_a_majority` holds the other edge.

## Cost

A sound disk that a dead claim has unseated looks the same, so beside two wiped disks of five it waits for an operator too.
