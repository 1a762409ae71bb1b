# Callers that left, or claimed again, left things behind

## How it showed

By reading, and then in unit tests:

- A caller that hung up freed its place in the window and among the calls, while its command or its look-up stayed. So a token that may submit could pile those up.
- On a link that never pinged, each claim added to a list of participants that wait for the link.
- A token with many streams of a few participants each had a gateway end the streams of those who have many on one.

## Cause

The first two bounds counted callers, and not what was held for them. The third went by streams, which cost a token nothing.

## Fix

New calls are refused by what is in the outbox and with the key store too. The list is compacted when it is twice as long as it can need to be. The gateway picks the token that has most, and then its fullest stream.

## Test

`callers_that_hang_up_leave_only_so_much_behind` and `claims_on_a_link_that_never_pings_leave_nothing_behind` in `crates/core/src/handler/tests.rs`, and
`the_token_that_has_most_participants_loses_a_stream_however_few_each_has` in `crates/gateway/src/relay/tests.rs`, fail with their fixes taken out.

## Cost

None was measured.
