# The fixes to disks, removals and tokens

A model read these commits, and ran a build that has them all. [The runs](../runs/disks-removals-and-tokens.md) have the details and the leads.

| commit | | result |
| --- | --- | --- |
| 062a55ac | ran | A passing read error [cuts the only log](../bugs/passing-read-error-cuts-the-only-log.md), or [stops a group](../bugs/passing-read-errors-stop-a-group.md). [The index is not counted](../bugs/index-fills-a-rebuilt-replicas-disk.md) |
| ac5d6441 | ran | [A partial backup passes for sound](../bugs/old-command-takes-a-partial-backup-for-sound.md). [One page stops the lists](../bugs/damaged-page-stops-the-lists-of-failed-jobs.md) |
| 6eff5024 | ran | [Lists fail as the token changes](../bugs/replacing-a-gateways-token-cuts-it-off.md) |
| b1bb27d6, 048c8d1d, 304a9edf, 2c29d545, bfffb50c | ran | held |
| b63ff0ee | ran replacements; only read the refusal | held |
| 54831d6e, c593604e, fb495a0d | read, and ran their own cases | held |
| ae896e4f, a440ff6b, 88ded726 | only read | nothing found |

## Changed tests

No Rust test was run.

- **ac5d6441 breaks the planted bugs.** In `crates/sim/tests/planted_bugs.rs`, "pages of keys that are not checked" still plants `self.seed(number)`, and that method is gone. One build holds all the planted bugs, so none can run.
- 88ded726 is as strict as before. Its rules are only added, the cap never rises, and the demands for a dropped packet and for halved traffic stand.
  The doorman's test now shuts its twin down, while the product only drops it. So that last step no longer shows that dropping is enough.
- `reading_one_queue_piles_up_memory` now ends once the reads are answered. It still fails on a build from before its fix. It measures the memory again after seeing growth, so it could miss a peak that has just passed.
- a440ff6b adds tokens to two tests, and ac5d6441 has the simulator take a snapshot where it stopped a replica. Both follow the product's new rules.
- The others only lose a mark, follow a change of an interface, or demand more.
