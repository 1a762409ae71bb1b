# H24, in part: one entry could outlast the failure timeout

## How it showed

With a million open rows, `state/tests/worst_entries.rs` timed an entry of scattered cancellations or acknowledgements at 200 ms while a snapshot was being saved. The failure timeout is 80 ms.

## Cause

Each first write to a page that a snapshot shares copies it. A page had 64 rows, and an entry could write to 8,192 pages. The tables of open keys also doubled all at once, and adopting a stray counted as one step.

## Fix

A page has 8 rows, and an entry closes at 4,096. The tables of open keys are split 256 ways (`key_index.rs`). A stray counts as four steps.

These are single runs' processor times, in a debug build on a busy machine:

| the slowest entry | before, ms | after, ms |
| --- | --- | --- |
| votes or acknowledgements | 25 | 12 |
| beginning or enqueueing | 44 | 12 |
| adopting strays after a restore | 88 | 16 |
| scattered cancellations or acknowledgements, while a snapshot is saved | 200 | 40 |
| 10,000 failures while a snapshot is saved, which is more than a leader puts in one entry | 127 | 76 |

An entry that also had a full budget of every kind of due work would take longer. That was not timed.

## Test

`an_entry_during_a_snapshot_copies_few_rows`, in `state/table.rs`, failed before the fix. `no_insertion_moves_more_than_a_small_part_of_it` covers the new table.

## Cost

Taking a snapshot of a million rows holds the core for about 8 ms.

## Attack

Read only. `worst_entries.rs` measures, and asserts nothing. It has to lift the backlog's limits to reach a million rows. Its entries are smaller than they were, because the leader's are.
