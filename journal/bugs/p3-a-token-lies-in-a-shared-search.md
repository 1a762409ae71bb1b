# P3: a token that lied in a shared search slowed the others

## How it showed

By reading, and then in a test. At a gateway that could not serve, one token opened 320 streams, and reported addresses that it had not reached. Every other caller then left those to that crowd, and tried one only every 8 s.
It could do the same with no report, by closing its streams and opening them again twice a second.

## Cause

Any stream's report made an address [watched](a-caller-that-alone-can-reach-a-gateway.md) for all. And the 0.75 s before streams are first told what is watched began again whenever there was no crowd.

## Fix

One token's word holds only for its own streams, and two tokens' for everybody. So a crowd with one token shares its search as before, and so does one with a token each. The gateway keeps two tokens for each address, each with its own expiry, so a liar cannot keep an honest report alive.
The 0.75 s are counted whether or not there is a crowd.

Bounding each token's share of the crowd would not have done: an honest crowd often has one token, and one false report was enough beside it.

## Test

In the gateway's `notices.rs`: `a_token_that_poses_as_a_crowd_and_lies_does_not_slow_the_others_search`, which was expected to fail, `a_crowd_that_keeps_coming_and_going_does_not_slow_the_others_search`,
and `one_tokens_word_holds_for_its_own_streams_and_that_of_two_for_all`. All three fail without the fix. The simulator's streams have no tokens, and no lying crowd was run on real processes.

## Cost

Where one token has nearly all the streams, the others try each address for themselves until one of them has reached it, and that one goes on every 1.5 s. The SDKs have not changed.

## What is left

- **Two tokens that lie together** look like two honest callers. Asking for three would only move the limit. Test: `known_issue_two_tokens_that_lie_together_slow_the_others_search`.
- A false `Moved` still hurries everybody. Waiting for a second token's would keep true news from a caller whose crowd has one token.
- A congested gateway sends no `watched`, so there a false crowd still lengthens the spacing.

## Attack

In a trial build, the simulator's streams were given tokens, and the six scenarios of `searching.rs` were run. All passed each time, so an honest crowd keeps its 5 s, and still shares its search, for a few more dials:

| the streams' tokens | dials by 1,500 callers in an outage, of 5,000 allowed |
| --- | --: |
| none, or all the same | 4,056 |
| one each | 4,388 |
| one of two | 4,709 |

By reading: an address holds at most two tokens, and the bound on addresses is as it was. One token cannot pass for two, since its text is signed and has one spelling. A cluster that is not secured ignores any that it is shown.

## Later: each of a few tokens looks for itself

Two tokens' word is needed only where the tokens are too many to look for themselves. So it now holds for others only at a gateway with 32 tokens or more. With fewer, each token has a scout of its own for each address, which costs no more dials than 31 lone callers make.
Test: `two_tokens_that_lie_together_do_not_slow_the_search_of_a_few_others`. The test of two tokens' word now begins with 32 other tokens.

Among 32 or more, two liars still pass for honest. Letting reports only ever hasten a search would have each of 1,500 callers with a token each try every address in each 1.5 s, which is the flood that sharing prevents.
