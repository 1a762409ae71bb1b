# After a pause, HTTP takes on a queue with a rate flood the log

Found by a model testing the fixes to the state machine.

## How it shows

Thirty HTTP workers serve a queue that may start 20 jobs a second. Their gateway is paused for 0.8 s. Eight seconds later the log still grows by about 1,000 entries a second, for the same 20 jobs. At 5 a second, each job takes 60 to 110 entries. It has also begun with no pause, on a busy machine. The case is `early_claims_flood_the_log`.

## The promise

[The guide](../../docs/guides/http-workers.md#leases) says that a take which is waiting costs the log one small command.

## Cause

`start_claimed_offers` (`crates/state/src/takes/offers.rs:103`) leaves an offer standing if its claim is up to 1 s early, and the handler claims it again at once. `note_placed` (`crates/state/src/queues/limits.rs:178`) spaces offers only by earlier offers, so a lead over the starts never shrinks. Both came with bdc1bffa.

## Control

Before the pause a job usually takes 4 to 11 entries. Pausing and resuming the queue brings that back, in two runs of three only at the second try. On a build from before that commit it takes 4, before and after.

## Fix

Offers are put off by as long as any claim waits for its start (`put_offers_off`), so the lead is used up.
Spacing the next offer by the starts after every early claim was thought through, and not built: a claim that is early by 10 ms would cost the rate a whole round trip.

**What is left.** The claims that a pause has gathered are still repeated until their starts come, which takes about as long as the pause did. Where the time that claims take varies by more than 100 ms, a queue can fall short of its rate.

**Tests.** The case, and `offers_lose_the_lead_that_they_gained_while_no_claim_came`.

## What the simulator then found

Seed 6000000176 failed the audit. While the rate allowed an offer but no start, the search of a pool ended at a worker with a stream, which was then turned down, and a take in that pool got nothing. The search now goes on past such a worker.
The test is `a_worker_with_a_stream_does_not_hide_a_take_when_the_rate_allows_only_an_offer`.
