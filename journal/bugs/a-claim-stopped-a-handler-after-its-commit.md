# A program was killed just after its transaction had committed

Found by a tester, on real processes.

## How it showed

Ten programs completed their jobs by transactions, and had a second's work left. Other jobs of their worker timed out meanwhile, and seven to nine of the ten were killed.

## Cause

The word that a dispatch is settled waits up to 400 ms, and a new claim dropped it. A worker stops whatever the claim's answer does not list.

## Fix

From cluster version 8 a session remembers its latest completions, as many as it has had attempts at once. A claim's answer lists them as standing, and the next message settles them. Released SDKs need no change. Sending the word at once would only have narrowed the gap, and a new field would have left 0.4.0's SDKs as they were.

## Test

`a_claim_that_overtakes_the_word_of_a_completion_is_still_given_it` in `crates/core/src/handler/tests/settlements.rs`.

## Cost

A look-up for each completing transaction. One number for each slot of a worker that uses them, in memory, in snapshots and in each claim's answer.
