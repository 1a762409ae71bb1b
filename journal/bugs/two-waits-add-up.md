# An error came after 2 s when a link fell silent late in a replica's hold

## How it showed

In [the promise check](../runs/promise-check-runs.md), `majority_fails_in_mixed_ways` with seed 3807 had one `outcome_unknown` after 2.15 s, at a gateway whose links came and went.

## Cause

When nothing commits, a replica holds its calls for 1.2 to 1.45 s before it refuses them. A gateway waits 1 s before it gives up a silent link. If the link fell silent just before the refusal, the call waited for both.
A call that was taken back from one replica could also wait in the admission queue for another that had just fallen silent.

## Fix

The gateway keeps the call's own time. One that has been unsaved for 1.65 s gets its error if its link, or the home that it queues for, has been silent for 100 ms, and no replica has been seen to apply an entry for 0.4 s.
A call that is saved, and only waits for a result, is not affected.

The first form lacked the last condition, so it also refused calls on a gateway that was merely short of packets. `gateways_that_are_short_of_packets_carry_their_load_within_five_seconds` failed with it.

## Test

`crates/gateway/src/relay/outages.rs` cuts the links just before the refusal, and in 3,000 random ways. Both fail without the fix, the second with an error after 2.085 s. Two more hold what must not be refused.
The incident was run again once with the same seed. It held, and its slowest error took 1.66 s.

## Cost

During a long election on slow disks, a hiccup of 100 ms on a link now ends its old calls with `outcome_unknown`. The SDKs send them again.
