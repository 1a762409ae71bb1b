# One worker's takes shut other callers out

Found by a model testing the HTTP and gRPC interfaces.

## How it showed

- 300 takes, each padded to 1 MiB, got every other token's submissions and heartbeats refused, and a sound worker's job was `lost`.
- 60,000 waiting takes beside 30,000 waiting reads, or 90,000 copies of one take, got every read, cancellation and listing refused.

## Cause

A gateway keeps a call as it was sent until it is answered. Reads had a limit on their size, and other waits are counted in bytes by the replica, but takes had neither.
At the replica they counted towards the 87,500 calls beyond which reads are refused, and nothing ended them early.

## Fix

The gateway refuses a take of over 1 KiB. The longest valid one has under 600 bytes.
While a replica has over 81,250 calls, each link ends its oldest waiting takes as `overloaded`. That is done by the handlers, since the state counts a take's copies as one, and it needs no cluster version.

## Cost

In such a crowd a sound worker's take can end early too, and it must ask again.

## Tests

`padded_takes_that_wait_leave_room_for_other_calls` and `takes_that_wait_get_no_read_refused_and_the_oldest_make_way`.

## What remains

One token can still hold all of the cluster's 65,536 places for takes, as it can those for workers. Only a quota would prevent that.
