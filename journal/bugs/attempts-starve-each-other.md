# Overlapping attempts starved each other

## How it showed

After [P3's fix](p3-slow-search.md), 990 Go clients that shared two cores with five replicas and two busy loops made 16,541 dials in 12 s, and 8 calls. The old search had got through.

## Cause

An attempt that was only slow passed for a dark one, so another was begun beside it, which made all of them slower. Each was ended at 2 s, and its work was lost.
One connection cannot tell slow from dark, which is why the five cures that were tried first all failed. Its process can.

## Fix

In all three SDKs:

- A process counts its open attempts by address. One with 16 is *busy*: connections try the others first, and overlap no attempt with it. So a starved process makes one attempt for each connection, and one whose addresses are mostly dark goes straight to the rest.
- A search keeps one attempt that has run out of time, for up to 16 s. So separate processes that starve each other, or their gateway, get through too.

## Test

`planner/tests/crowds.rs` has the test that was expected to fail, and two more. For each SDK there are `test_a_process_overlaps_few_attempts_at_one_address` and `test_a_greeting_is_taken_however_slow_all_of_them_are`.
`attempts_that_are_never_answered_do_not_pile_up` now lets one attempt at a time last 16 s.

The first case was run again, with the busy loops there from the start, and one server for all three SDKs:

| Go SDK | to serve every client twice | dials in an outage of 8 s | longest wait after it |
| --- | --- | --: | --- |
| e58a434's | 11.1 s, and 6,358 dials | 3,595 | 8.2 s |
| overlapping | not in 30 s | | |
| as it stands, twice | 4.9 and 5.0 s; 1,039 and 1,080 dials | 1,712 and 1,752 | 3.1 and 3.2 s |

## Cost

- One more socket for each search that meets silence.
- Separate processes that hear nothing at all still try every address every 3 s, which is more than the old search did. That is what a blackout looks like, and the 5 s need it.
- After a blackout, an address stays busy for up to 2 s, in a process that has a crowd.
