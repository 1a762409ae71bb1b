# One item of 19 bytes stopped every replica

**Found by** a tester, who sent a stream item with a `unary` body and then a `doom_branch`, under a viewer's token. Three replicas of three aborted, and so does a standalone gateway.

## Cause

A request is decoded twice. A gateway reads its *outline* to route it, and a replica reads all of it. Protobuf lets a `oneof` appear twice, and the last one counts. The outline had not been given the two bodies that branches added, so it skipped them, and saw `unary` where the whole decoder saw something else. `unary.rs` had an `unreachable!` for that.
The outline's test did cover the new tags, but one at a time, and an unknown body alone is routed as a write, which happened to be right.

## Fix

- The scan that runs before a replica decodes anything refuses a second choice of any `oneof`, at any depth. So what is acted on has one body, whatever the outline made of it.
- The outline has the two tags, and its test takes the list of bodies from the whole decoder.
- The `unreachable!` is a refusal.

Counting bodies in the outline itself was considered, and not built. A gateway must pass on bodies that only newer replicas know, and cannot tell one from a new field of the envelope.

## The same mistake elsewhere

We read each `unreachable!`, `expect` and `assert!` in the API, the wire's translation, the gateway, the handler, the bypass and canonical JSON: about 100, outside tests. All but one guard a lock, a table's own invariant, or the kind of answer to a call that the server made itself.
The one was in `dead_letter`, which expected a failed job's record to be there just after reading its status. One that 0.1.0 stored can expire in between. It is now `key_expired`. That was found by reading, and has no test. The state's assertions on a shard's word have [their own test](a-listed-part-had-a-branchs-number.md). The parsers have not been fuzzed yet.

**Tests:** `the_outline_agrees_with_the_whole_message_on_every_pair_of_bodies` and `a_request_with_any_two_bodies_is_refused`. The tester's script passes.

**Cost:** an `and` and an `or` for each field that is scanned. Not timed.
