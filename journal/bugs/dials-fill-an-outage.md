# The new search filled gateways' networks during an outage

## How it showed

`short_of_packets_and_replicas` passed in two runs of the whole suite, and failed in the third: four calls on new connections got no error within 3 s. Run by itself, four and eight at a time, it then failed 12 times of 12.

## Cause

[P3's fix](p3-slow-search.md) has each waiting caller try every address every 3 s. So 1,200 callers made about 6,000 attempts in an outage of 4 s, at over 20 packets each, and those overflowed the gateways' queues.
A caller that looks alone has no choice: it cannot tell an outage from a split, and in a split it has 5 s.

## Fix

A crowd [shares its search](../../docs/reference/protocol/gateway-search.md). A gateway that cannot serve spaces its streams' attempts so that they make 40 a second between them. The first that finds service says so as it leaves, and only then do the rest hurry.

| tried first | why not |
| --- | --- |
| ignoring dials sooner | it ignored the callers that were owed an error too, and passed 0 runs of 8 |
| corking and resetting the Rust SDK's attempts | it halved their packets and passed, narrowly. Python's gRPC cannot do it. It has been removed |
| a shared search at the old search's pace, for callers alone | 3,400 attempts, and one run of five failed. Even the old search kept the queues full |

## Test

That test, unchanged. In the simulator, `searching.rs` counts a crowd's dials, and has it find the one gateway of ten that serves. The conformance suite has `test_a_shared_search_is_slow_until_the_gateway_has_news` and `test_one_that_finds_a_gateway_in_a_shared_search_says_so`.

The two in the simulator fail with the sharing switched off (54,144 dials), and with the news switched off. The other two fail with the Go SDK from before.

These runs of the lab's workload had three cores each, on a busy machine, and all passed:

| | runs | attempts | slowest error on a new connection, s |
| --- | --: | --- | --- |
| e58a434 | 4 | 2,456 to 2,723 | 1.25 to 1.68 |
| overlapping, with the Rust SDK's cork | 6 | 5,354 to 6,166 | 1.59 to 2.62 |
| as it stands | 8 | 1,320 to 1,430 | 0.20 to 0.26 in six; 1.04 and 1.12 |

The limit is 2 s, for calls whose first 2 s fall within the outage. The figure also counts later ones. The queues still overflow twice, briefly, as the gateways tell every stream of the outage. A dial that is lost then costs a second.

## Cost

- Two new fields and a new item in the protocol.
- In a split a crowd's callers wait for the news, 0.2 s on average if one address in nine serves, and 0.25 s more on embedded gateways.
- A caller that can reach a gateway which the rest of its crowd cannot gets no news, and tries an address every 0.8 to 8 s. That has [since been fixed](a-caller-that-alone-can-reach-a-gateway.md), unless the gateway is short of packets.
- Any client can send `Moved`, and so make the crowd on its own gateway hurry, as it always did before.

## Attack

**The fix stays, with its known issue.** Two cures for the caller that alone can reach a gateway were tried, in the Rust planner. They were measured in the simulator's outage of 1,500 callers, whose limit is 5,000 dials.

| | dials | why not |
| --- | --: | --- |
| whoever waits tries every address in each 3.25 s | 39,256 | that is most of the old bug |
| the same, in its first round only | 15,536 | three times the limit, and no help if the gateway begins to serve later |

The old bug was worse. It broke the 2 s for a whole crowd in any outage. This one needs a crowd that cannot reach what one of its number can.
What is left to try is for streams to tell their gateway which addresses have answered them, so that each need only try the others by itself. That needs more protocol, and more notices to every stream.

- The known issue spoke only of clients. A worker's rounds after its first are as slow, so it can lose its lease. That now has a marked test too.
- By reading: `Moved` needs a token, and starts at most one hurry in 4 s, at that gateway alone, while it cannot serve. A token can also pose as a crowd, and slow the others' search. [The security guide](../../docs/operating/security.md#what-this-does-not-do) now says both.
- By reading: `Unavailable` lists addresses only to those that a `Welcome` would list them to.
- The last release's Go and Python SDKs passed 93 of their own conformance tests against the new server, and failed none. The new SDKs passed 82 of 91 against that release's server. The other nine check that a move brings no payload twice, and that a worker says goodbye, which the old server's grants do not allow.
- `test_a_shared_search_is_slow_until_the_gateway_has_news` could have failed if the real gateway behind the proxy had a bad moment. It no longer passes on what that gateway says.
