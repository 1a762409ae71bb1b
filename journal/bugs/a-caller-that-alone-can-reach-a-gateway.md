# A caller that alone could reach a gateway heard no news of it

## How it showed

By reading [the shared search](dials-fill-an-outage.md), which caused it. Such a caller tried an address every 0.8 to 8 s, so it missed the 5 s, and a worker could lose its lease.

## Cause

Each stream left every address to the crowd, which can speak only for those that it can reach.

## Fix

Streams report each address that greets them, and the gateway tells them all which have been reported in the last 2 s. Each tries the others for itself, every 1.5 s.
Dials that nobody answers fill no gateway's network, and an address that does answer is watched again within 0.25 s. The first stream to reach it may be the only one that can, so that one goes on trying it.

| considered | why not |
| --- | --- |
| sharing only while no majority exists | a gateway cannot tell an outage from being cut off |
| sharing only while it is short of packets | an outage at full size would then bring about 70,000 dials a second, by calculation |
| asking the replicas which gateways serve | a gateway that is cut off hears none |

## Test

In the simulator, `a_caller_that_alone_can_reach_the_gateway_that_serves_finds_it_within_five_seconds` and `a_caller_or_worker_that_alone_can_reach_a_gateway_finds_it_within_a_lease_of_its_return`. Both fail while the gateway sends no `watched`.
The second also holds the dials that arrive to the old limit. The planner has `in_a_shared_search_whose_crowd_cannot_reach_the_one_that_serves`, and the conformance suite `test_in_a_shared_search_it_tries_what_the_crowd_cannot_reach_and_says_what_it_can`, which fails with the Go and Python SDKs from before.
One run of `short-of-packets-and-replicas` made 1,427 attempts, as many as before.

The promise check's crowd follows the new rules. It now also keeps a straggler, and looks alone as soon as an SDK would.

## Cost

- A new item and a new field in the protocol. Each attempt in a shared search takes one more frame, and an outage at least one more notice to every stream.
- In an outage, each waiting caller dials each dead address every 1.5 s. That includes the dead replicas, where gateways are embedded. One that comes back gets those dials for up to 0.25 s.

## What is left

- **A congested gateway sends no `watched`.** Gateways that are short of packets lose or ignore dials, so they would pass for out of reach, and every stream would dial them. That is the old bug, which was worse.
- **A token can lie.** Posing as a crowd is no longer enough, since a crowd that reports nothing leaves every address to each stream. But it can report addresses that it has not reached, and it can still send a false `Moved`.
  A search for each token would close both, but callers that each have a token would then share nothing. One token's false reports have [since been made harmless](p3-a-token-lies-in-a-shared-search.md).

## Attack

`minority-holds-clients` holds: the longest wait was 2.9 s. The whole conformance suite passes.

Read: all three SDKs use `watched` only to pass over addresses that they know, so none can be injected. A gateway keeps 2 KiB of made-up ones. A token does see the others' addresses, and can have every stream told anew four times a second
while the outage lasts, or until that congests the gateway. docs/operating/security.md now says so.

The three known issues that were deleted are replaced by tests with limits as tight or tighter. They give the notice a `watched`; the case with none is the congested gateway's known issue.
