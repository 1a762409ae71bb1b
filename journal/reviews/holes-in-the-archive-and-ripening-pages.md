# Holes in the archive, ripening pages and the order of due jobs

Reviewed by a model that wrote none of them.

## What broke

Each has a test that failed first.

| fault | cause | change |
| --- | --- | --- |
| a job could run twice after a restore | A fast clock made a page of `run_at` jobs ready, unread. Only its lane said so, and a restore changes that, so its rows looked not yet due | The page remembers that it has ripened |
| a queue started 4 of 100 jobs, with a slot free | While another queue's running jobs filled half of memory it was allowed two fronts, and its reminders took those | It is allowed one for each shelved lane, and one more |
| an incremental backup left out pages that its base lacked too | Expiry moves no end. So a replica that was behind, or a cluster restored from an earlier backup, took a later backup for its base | The request says how many pages the base holds. That replaces the shelf's own rule. Putting it in the file's header would have changed stored backups |

## What held

- An archive with holes and records longer than a segment, through catching up, chains of backups from either replica, restores and scrubs (`crates/storage/src/keys/tests/holes.rs`).
- Pages that ripen out of order start their jobs in the order saved.
- 300 seeds from each of 3,771,000,000, 7,771,000,000 and 8,771,000,000, before these changes.

## What is left, by reading

- A timer that is late by more than 256 steps of the wall clock is dated at zero, so it goes ahead of any `run_at` of its key.
- Repair next to a hole was read, but not run. No hole was made on real processes.
