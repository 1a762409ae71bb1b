# P2: one congested seed in 300 missed the 5 s

## How it showed

In the simulator, a gateway with 1,500 streams and 4,000 packets a second was restarted. Transactions then took 5 to 9 s.

## Cause

It was the only gateway. As it stopped, it told every stream to go, and each dialled the one address that it knew, found the same gateway there, and dialled again: 1,200 attempts a second.
The streams' ends were lost in the full queue, so they went on doing that to its successor.

## Fix

A gateway that knows of no other tells one stream every 10 ms, shards and workers first. The rest learn when it closes. [P1's fixes](bug-p1-the-crowd.md) help too.

## Test

`the_only_gateway_restarts_under_a_crowd_without_filling_its_network`. Of the 2,000 seeds from 2007700000, 17 failed with P1's fixes and the SDKs' new search, and none with this as well.
Seed 2000000120 once failed in the same way on an intermediate commit, and was not traced. [Later runs](cost-of-the-fixes.md#simulator).

## What is left

Seed 2012000146 fails at 92d5f49, again as the only gateway comes back to 1,500 streams and changes its home. It is kept as `known_issue_the_only_gateway_restarts_under_a_crowd_and_transactions_are_late`. No further fix has been tried.

## Cost

A stream that was given other addresses than the lone gateway's may now move only when that closes, and then sends its calls again.

## Attack

With the slower drain taken out, its test fails with 12,197 packets dropped. It passes with it. The 2,000 seeds were not run again.
