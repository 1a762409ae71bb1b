# An election brought back a shard that was gone

## How it showed

In the promise check's `shard_is_taken_to_be_gone`, on b11f841. After a change of leader, a new transaction that named a shard known to be gone was taken, and locked rows on the other.

## Cause

Other deadlines are acted on when they come up, so only one that is still ahead meets an outage. This one is only looked at, and each later outage put it back, with 5 s of grace.

## Fix

A deadline that had passed when the latest outage ended stays passed (`Outages::has_passed`).

## Test

`no_election_brings_back_a_shard_that_is_known_to_be_gone` failed without the fix. The incident then held, with seed 4802.

## Cost

A shard that is in its grace after one outage gets none after the next. The refusals can be retried, and end when it is heard.

## Attack

Read only. An outage moves the deadline by less than it moves the log's time, so one that has passed cannot come back. Nothing was found.
