# S6: one gateway's token cut off the others, and exhausted a replica

## How it showed

With 2,200 links to each replica under one token, an honest gateway saved nothing for 15 s. With 1,500, a replica took 1,931 MiB.

## Cause

Links had no bound. Each one that said it was busy spaced out every other's frames, and each was sent the addresses of all at every change.

## Fix

A replica has 256 places for links, and 4 for one name (`crates/server/src/api/link_places.rs`). The quietest link of that name, or else of the token that has most, makes way for a newcomer. One link for a name would be too few: a gateway that knows a replica by two addresses would keep closing its own link.
Frames are at most 20 ms apart, and a new list of addresses waits 2 ms for each gateway in it. Participants and unread replies are bounded over all links, and closing a link frees its replies at once.

## Test

`a_gateways_token_has_only_so_many_links_and_takes_none_from_another` in `crates/cli/tests/e2e/security/links.rs` failed on the binary from before the fix. `a_gateway_is_answered_soon_however_many_say_that_they_are_busy` in `crates/core/src/handler/tests.rs` fails without the cap.
In the original cases the honest gateway's longest gap is now 0.19 s, and 1,200 links take 58 MiB.

## Cost

More than four gateways cannot share a name. With over 40 gateways on one home, it sends more than 2,000 frames a second.

## Attack

Both original cases hold. But a gateway's token was excused 16 MiB on each of its connections, so with enough of them it had [everybody else's closed first](uncounted-memory.md).
