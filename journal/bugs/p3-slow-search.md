# P3: the search for another gateway outlasted the lease and the 5 s

## How it showed

When most gateways went dark or were cut off, or an outage ended for only some replicas, healthy workers lost their jobs, and clients waited for 6 to 12 s while a majority served within their reach.

## Cause

Attempts went one at a time. Each had a timeout that doubled up to 2 s, and a wait before it of up to twice what the gateway asked. A dead given address was tried again after every learned one. So a search took the sum of all that, and nothing bounded it.

## Fix

A search is rounds of overlapping attempts (RFC 8305), with one wait before each round, in all three SDKs. Each address is tried once in a round, and a round comes at least every 1.5 s for a participant, and every 3 s for a caller that is waiting.
Taking a stream that is unavailable does not end the round. Idle connections keep their old pace. The adaptive timeouts have gone, since a slow attempt no longer holds up the next.
[protocol.md](../../docs/reference/protocol/gateway-search.md) has the rules, and the worst cases for ten addresses: 3.825 s of the 4 s lease, and 4.75 s of the 5.

## Test

`planner/tests/worst_cases.rs` checks the SDK's part of each worst case over 2,000 seeds. In `sdk/conformance/test_search.py`, the first three tests failed for each SDK before.

The conformance suite's count of probes in an outage had been eased until an SDK that never backed off would pass. For those that wait, it is now exact. Idle clients, whose waits are random, are counted a dozen together.
Tests of the old timeouts' doubling were removed with it.

## Cost

More dials in an outage. To find the one of *n* that serves within the promise, all must be tried in that time. A waiting caller in a crowd made one dial in 3 s on average, and now makes *n* - 1 in about 2.6 s.
A participant made one in 0.75 s, and now makes *n* - 1 in about 1.3 s. These figures are calculated. A congested gateway's slack still slows callers, and not participants.

With a longer keepalive timeout, the worst cases grow.

## More than ten addresses

Each further one used to add a head start. A round now shares out the head starts of ten, so it takes no longer. More of the attempts that are only slow then overlap, in proportion to the addresses. They are spread over as many more gateways, so each gets no more of them.
There is no floor: with 256 addresses a worker's head start is 3.5 ms, where RFC 8305 asks for 10. A round still makes only one attempt at each.

`among_many_more_addresses_it_takes_no_longer` failed before, at 2.2 s for a worker with 24. The conformance suite has `test_a_round_of_forty_dark_addresses_takes_no_longer`.

## Under load

Those dials need processor time. With 990 Go clients and five replicas on three cores, as an outage ended for three replicas, the longest wait was 3.6 to 3.9 s in four runs. The report of the bug had 7.7 s.
With other work on the same cores, three runs of five missed the 5 s, and in two of them some clients were not served in 15 s.

## Attack

**It was worse than before.** That has [since been fixed](attempts-starve-each-other.md), and so have [the dials in an outage](dials-fill-an-outage.md). 990 Go clients in one process shared two cores with five replicas and two busy loops, as an outage ended for three replicas. Both SDKs had the same server.

| in the next 12 s | dials | calls that ended, until 2 s later | longest wait |
| --- | --: | --: | --- |
| the old search | 948 | 10,810 | 8.0 s |
| this one | 16,541 | 8 | all 12 s |

Rounds come at a fixed pace, whether or not attempts finish. Once they are slow, they pass for dark, more are made, and all are ended at 2 s. A crowd that starts at once can fall into the same state.

These cures were tried in Go, once or twice each, on cores that other work also used. None was kept.

| cure | result |
| --- | --- |
| a head start of twice the last greeting | no better |
| attempts of 6 s, and none to an address that has one open | 1,130 calls, and 546 waits over 5 s |
| both | one run with no wait over 2.6 s. Close variants failed with the busy loops there from the start, which the old search survived, and after an outage under more load |
| that head start, and a new one whenever the timer is late | no better at the start. A starved Go process mostly runs its timers on time |
| that head start, and 30 s for the oldest attempt; also with no send queue until the greeting | no better |

To stop overlapping after a round with no answer should cure it, but a caller would then wait 2 s for each dark address after a blackout.

The planner's unit tests use its new interface, so they cannot run against the old code. The conformance tests are the evidence that it failed.
