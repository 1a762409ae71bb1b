# Testing the fixes to the SDKs, the command line and keys at the edge

A model that wrote none of them read these fixes and tried them on real processes at f0f12b34. Each trial ran once, unless it says otherwise. No replica was killed or cut off under load.

## Finds

| case | runs | in 0.2.0 |
| --- | --- | --- |
| [`rust_shard_without_receipts_stops_at_an_election`](../bugs/rust-shard-without-receipts-stops-at-an-election.md) | 5 of 5 | no: it passes with either 0.2.0's SDK or its replicas |
| [`two_keys_in_the_query_become_one`](../bugs/two-keys-in-the-query-become-one.md) | 3 of 3 | no |
| [`python_spec_drops_jobs_added_to_its_list`](../bugs/python-spec-drops-jobs-added-to-its-list.md) | 3 of 3 | no |
| [`go_shard_starts_with_a_damaged_free_list`](../bugs/go-shard-starts-with-a-damaged-free-list.md) | 14 of 14 | yes |
| [`key_spelled_help_is_not_saved`](../bugs/key-spelled-help-is-not-saved.md) | 5 of 5 | yes |

## What else was tried

| fix | trial | result |
| --- | --- | --- |
| keys with a hyphen (9ae7eff7, 28b96a08) | 16 odd command lines, and `--completes` with keys that begin with `-h` | as documented. A mistyped `-q` or `--Wait` now becomes the key |
| local faults (9ae7eff7) | the token and the CA file, each empty and each cut in half for 1.5 s, under a Python worker and `gavel worker` | every job succeeded. Half a token cost two attempts. Go's `Finish` was only read |
| unwritten output (9ae7eff7) | 17 commands writing to `/dev/full` | all exit with 1, but for `help` and `--version` |
| Python's hand-back (59ae287f) | SIGTERM with a handler that keeps the interpreter's lock, adds a signal handler, or has forked pools | all were handed back |
| a worker that wakes (324f585e) | Python; and `gavel worker`, paused across a restore | the successor kept its job. Go was only read |
| Python's milliseconds (a345f1b6) | a `delay` and a `vote_timeout` of 16.1 s, saved by 0.2.0's SDK and repeated by the new one | duplicates |
| refusals that pass (1d3f3492) | Python and a command at a replica that is at `--max-connections` for 3 s | both got through. `--max-embedded-streams` was only read |
| hung disks (4490cfad) | the leader's and a follower's syncs hang, of five, idle and after a write; then a sound replica is removed | the status and the metric are right, and the removal is refused |
| outdated shards (09dc5e67) and Go's checksum (f0f12b34) | 4,666 transactions from 0.2.0's Python SDK across 0.1.0's and 0.2.0's stock shards and a Go shard. Six changes of leader, and six kills of the Go shard, which changed between the two SDKs on one file | the stock added up, no seat sold twice, and the file always opened. A cluster that goes back was not tried |
| takes (05a8c462) | a take with a 255-byte request, and one of 2,000 | 204 and 413. The limit on waiting takes was only read |
| lost keys (3f59222f, 3664f1ff) | 3,000 keys through a gateway, a restore, and then repeats at the replica through three restarts | all 823 that were answered got `key_expired` |
| keys in a query (5edf77df) | empty keys, control characters, the history of a 255-byte key, and `fail` and `retry` through a gateway | held. Old keys of a tick's shape were only read |
| letter case (2c08b446) | a retry's `new_key` in the other case, before and after it failed | both were taken. `UUID.job-N` was only read |

## Changes to existing tests

Most are as strict as before. Two are a little looser:

- 09dc5e67 rewrote the marked test of an outdated shard for cluster version 6. Its known issue still admits the bug before that version, which no test now shows.
- 1d3f3492 has `promises/check/admission.py` and `promises/incidents/newcomers.py` accept `overloaded`, where they took `too_large`. Shedding gives that code too, and they do not look at the detail, so it would pass for the limit on streams.

## Leads

- GNU `timeout` passes on one SIGTERM as two, which killed a Python worker in 2 runs of 12, and in 4 of 12 with 0.2.0. Its at-most-once job was `lost`.
- Go's `Finish` still takes any `invalid` as permanent, though the protocol now exempts a refusal of the whole stream.
- Damage to `saved-by` turns the Go shard's check off, and in a small file that shares a page with the data.
- A history asked for by its path reads `KEY/history` with no regard for the token's queues. So one team's key could get another's request refused.
