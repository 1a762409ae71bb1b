# A repeated shard removal gives a running count as its total

Found in c84d6e52 by a model testing the core, on the release binary.

**How it shows.** A shard is removed with 6,000 committed parts. The same call, repeated at once, answers 200 with `"removed": true, "total": 1230`, and just after a failover with 2,870. With 1,000 parts it was too low in 3 runs of 3.
A repeat lists no parts, so the total is all that it says of the loss. **The control,** a later repeat, gives the whole total.

**The promise.** `total` is "how many parts the shard has not applied, although they have committed or may have" (`proto/gavel/v1/stuck.proto`), and the call may be repeated.

**The cause.** A repeat answers with `Removal::written_off` (`crates/server/src/api/stuck.rs:51`), which due work raises one part at a time (`crates/state/src/shards/removal.rs:152`).

**The fix.** A repeat or a dry run waits until the shard has no part left. Adding those that are left would need one look at all of them, which holds up the log.
It costs a repeat the rest of the writing off, and needs no new cluster version.

Test: `repeated_shard_removal_understates_the_loss`.
