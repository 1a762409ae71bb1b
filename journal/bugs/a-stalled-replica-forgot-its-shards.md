# A stalled replica forgot its shards, and they were not told

Found by the last 20,000 fresh seeds of 0.3.0, as seed 8600000554: "open transactions must finish within 5 s". A model traced it in a debugger, in the simulator only. **It is open.**

## How it shows

The leader's applier stalls from 5.01 to 6.29 s, and another replica takes the lead. When it wakes, its replica closes, which forgets the attached shards and workers, and serves again within milliseconds.
Its embedded gateway takes frames meanwhile, but reviews its home only once the replica serves again. It keeps that home and tells its streams nothing, so neither shard claims again.
Both shards stay connected, and hear nothing from 4.98 s to the end at 13 s. Eleven transactions stay open. No check of safety had failed by then.

## Cause

Inferred, not seen: `Gateway::take_frame` reviews the home only if `is_serving` changes. The link's timeout of 1 s had passed since the last periodic review, so it was false before the closing too. That window is one tick, and needs no special setting.
It is not the known failure of small budgets: the seed has one step to an entry, but fails alike with 4,096 for due work from the heal on, and no shard's list was being worked through.

## Fix

Not tried: real processes, a fix, or whether it ends by itself later. By reading, restarting the shards or that replica makes them claim again.
It came after the product's code was frozen for the last checks. To try first: review the home whenever a status says that it does not serve, whatever the link's timeout had concluded.

Test: `known_issue_shards_are_not_told_that_a_stalled_replica_has_forgotten_them`. It pins the seed, so any change of timing can hide the bug. A fix needs a scenario.
