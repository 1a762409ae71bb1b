# A newcomer's queue stopped all writes

## How it showed

A fourth replica, which could receive 5 Mbit/s, was added while jobs of 1 MB were being saved. The three sound voters saved nothing for 11.4 s, and refused requests.

## Cause

[The fix for a dead newcomer's vote](h24-what-the-journal-admitted.md) held writes until a heartbeat echoed the leader's clock. That took a round trip, behind all that was queued for the newcomer, which can be 64 entries of any size.

## Fix

The leader waits only until it next hears anything from the newcomer: a heartbeat's interval, or the failure timeout if nothing comes. Either way, the newcomer can die unnoticed only while that one message travels.

## Test

`writes_do_not_wait_for_a_round_trip_to_a_newcomer`, in the simulator, fails without it. In two more runs on real processes, the newcomer got its vote and a write was saved every half second, as they were sent.

## Cost

None.

## Attack

The change was read, and its test and the simulator's other stories were run again. Nothing was found. No new case was run.
