# An attack on `--now`, prepares' contexts, growth after a replacement, and receipts

A model that had not written these four changes read them, and aimed at what it read. It had half an hour on a busy machine, so much of it is reading. Each row says which.

## What broke

| find | how it was shown | fix |
| --- | --- | --- |
| `--now`, read from the restoring machine's own slow clock, ran a delayed job again | `now_from_a_slow_clock_runs_a_job_again`, on real processes. 0.3.0 fails it too | [the new replicas' clocks overrule it](../decisions/now-is-no-second-clock.md) |
| Two lost histories use one key, the first on shards a and b, and the second on c and d. Once a and b had reported, `settle` aborted the key. That verdict then aborts c's part, while d may have a commit unread. 0.3.0 waited for c and d | `a_key_that_two_lost_histories_used_on_different_shards_is_not_aborted_for_the_first_alone` | an abort waits for every known shard, and for the named ones too |
| A shard on 0.3.0's `Feed` without `with_receipts` was told to upgrade to 0.2.0 | reading | the error names the call |

The second is not wholly closed. If c and d both joined after the backup, and both are away, nothing that the cluster can reach knows of them.

## What held, by reading

- The byte 1 cannot be in a listed key. Inventories' keys are checked for control characters as they arrive, and were in 0.1.0.
- The handler drops contexts before the log while the cluster is at version 6, and the version never falls, so a handler that lags only drops too many.
- The longest context is 8,127 bytes. An inventory message that is full of them is far below a frame's 4 MiB.
- Rust's and Go's ledgers store the context where older SDKs do not look. An older SDK lists none, and then the abort needs the operator's word.
- A second newcomer voids earlier acknowledgements, and the leader logs them again. A raise during a replacement is covered both before the newcomer votes and after.
- No script in `deploy/` and no chart runs `gavel cluster add`.

## Suspected, and not tried

- A full group of nine is replaced by removing first and adding afterwards, which counts as growth. If it grew from seven or fewer under version 6, and had removed a replica by then, `replace` stops at eight and asks for `add --removed-disks-erased`.
- Contexts count against the room for inventories, but not against the backlog. Very many open transactions over 64 shards with long names might list more than there is room for.
