# Two incidents filled no queue

**Found by** a model that read the record of the outside check of 0.2.0.

**How it showed.** `follow_ups_on_a_full_queue` and `dead_shards_and_unserved_queues` ended with "the queue never filled" or "nothing was refused", so no promise about a full queue was checked.

**Cause.** They lowered only `--backlog-mib`. Since the shelf was built, it takes whatever memory does not.

**Fix.** Each now runs twice: with no shelf, as when it was written, and with the smallest shelf, which it fills. They also used to stop at the first `overloaded`, which can be a mere wait for the disk. Now only a refusal that names the queue or the shard counts.

**Tests.** Those two, `follow_ups_on_a_full_shelf` and `dead_shards_and_a_full_shelf`. All four filled, and passed, on e6e396f9.
