# A queue's name was split at its commas

Found by a model testing the clients.

**How it showed.** `gavel worker --queue mail,eu` ran the jobs of `mail`, and none of `mail,eu`.

**Cause.** The flag took a list, which no document said, although a name may have a comma. So did that of `gavel token create`.

**Fix.** Neither splits. Both are documented to be repeated.

**Test.** `worker_splits_a_queue_at_its_comma`. The token's flag has none.
