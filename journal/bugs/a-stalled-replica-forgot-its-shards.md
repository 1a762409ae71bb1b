# A stalled replica forgot its shards, and they were not told

Found by the last 20,000 fresh seeds of 0.3.0, as seed 8600000554: "open transactions must finish within 5 s". A model traced it in a debugger, in the simulator only, and 0.3.0 was released with it.

## How it shows

The leader's applier stalls from 5.01 to 6.29 s, and another replica takes the lead. When it wakes, its replica closes, which forgets the attached shards and workers, and serves again within milliseconds.
Its embedded gateway takes frames meanwhile, but reviews its home only once the replica serves again. It keeps that home and tells its streams nothing, so neither shard claims again.
Both shards stay connected, and hear nothing from 4.98 s to the end at 13 s. Eleven transactions stay open. No check of safety had failed by then.

## Cause

Inferred, not seen: `Gateway::take_frame` reviews the home only if `is_serving` changes. The link's timeout of 1 s had passed since the last periodic review, so it was false before the closing too. That window is one tick, and needs no special setting.
It is not the known failure of small budgets: the seed has one step to an entry, but fails alike with 4,096 for due work from the heal on, and no shard's list was being worked through.

## It was worse than it looked

On real processes, a follower whose applying thread stood still for 1.27 s did the same, with no election. The shard's transactions aborted, and a healthy worker's at-most-once job was `lost`. Nothing had healed 48 s later.
Two of 602 stalls between 0.9 and 1.45 s hit. A trial fix had 0 hits in 347 stalls, against 2 in 314, which proves nothing: at that rate, no hits happens one time in nine.

## Proof of the cause

The gateway is a pure state machine, so luck can be taken out. `participants_are_told_to_claim_again_whenever_their_home_has_closed` keeps a home silent for each of 40 lengths around the link's timeout, a tick apart, and then delivers "closed" and "serving" with no tick between them.
Without the fix it fails at exactly 1.005 s, the first length past the timeout, and the participant is told nothing.

`is_serving` depends on the time as well as on the status, so it can change when no frame has come. The code compared its value before and after a frame, when what mattered was its value at the last review.

## Fix

| option | verdict |
| --- | --- |
| review the home at every frame | right, but a review rates every link, and frames are the hot path |
| review at every status that says "closed" | right, but it also reviews for each ping of every closed link |
| **review whenever the link that is home does not serve** | chosen. "Is the home" is exactly what the last review concluded, and it costs one comparison |
| number the closings, and have the gateway compare numbers | it would also survive a lost status. But no status is lost: the handler keeps an interruption until a frame has carried it, and links neither merge nor drop frames |

The seed, 8600000554, is kept as an ordinary test.
