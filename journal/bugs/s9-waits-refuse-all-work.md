# S9: calls that only waited got all other work refused

## How it showed

With 100,000 reads or submissions waiting at a replica, every write, read and cancellation there got `overloaded`.

## Cause

Waits shared `max_calls` with everything else, and had no end. A gateway also keeps each waiting call's bytes, so a few hundred large ones could fill it.

## Fix

Waits may take three quarters of `max_calls`, and 128 MiB. Beyond that the oldest ends, so that a short wait is seen through whatever else waits. A submission gets the state so far. A read gets `overloaded`, so that its SDK backs off and does not ask again at once. Reads cannot take the last eighth of a replica's calls, or more than a quarter of a gateway's room. A replica drops a submission's body once it is saved.

## Test

`calls_that_only_wait_leave_room_for_other_work_and_the_oldest_make_way` and `submissions_that_only_wait_do_not_fill_their_gateway` in `crates/core/src/handler/tests.rs` fail with the limit taken out. Both original cases hold. `calls_hold_only_so_much_and_reads_a_quarter_of_that` covers the gateway's part.

## Cost

A replica keeps 75,000 waits, where it kept 100,000, and a submission's wait can end before its time.

## Attack

Both original cases hold, but padding undid the fix. A gateway keeps a call as it was sent, and the replica counted only its payloads. A viewer's 100 waiting reads, padded with an unknown field, got every read and cancellation
at their gateway refused for as long as it liked, and a worker's 150 padded submissions every write. A waiting call is now counted as it was sent, and a read may have 512 bytes.
`waits_that_are_padded_with_unknown_fields_leave_room_in_their_gateway` failed before that.

Reads that did not wait, but came fast, [still got writes shed](reads-get-writes-shed.md).
