# The promise check after the redesign for speed

The seeds were named before any run: **7322** for the merged redesign, and **7323** for `faults` after the last fixes. CI's scenario keeps its seed, 1.

## The new incidents, for D95 to D100

Their first runs, embedded on 2508c99, all exited with 1. Each time the check was wrong. Their author corrected them, and nobody else has reviewed that.

| what failed | why | now |
| --- | --- | --- |
| every result differed, in `chain_of_backups_is_restored`, `keys_rot_on_every_replica` and `every_disk_is_nearly_full` | the agents give a result as JSON, with its quotes | it is compared as JSON, still whole |
| 4 of 36 bad calls in `batches_across_failovers` got `outcome_unknown`, and not `invalid` | the protocol demands that once a try has been lost with its stream | either is allowed. Every sound call must still succeed |
| `verify` passed an incremental backup without the whole one | its help allows that, and it says that a restore needs the earlier ones | it must say so, and `restore` must refuse such a chain |

So a script that looks only at the exit code of `verify` does not learn that a chain lacks its first backup.

Each of the three new checks failed when one answer in a sound record was changed by hand: a finished key taken for new, a result in another call's place, and new work that stayed refused.

## Review of [the timetable that waits](../decisions/a-timetable-that-waits.md)

2e5b480, c583095 and a93e2fa were read by a reviewer who wrote neither them nor the product. Of c583095, only its change to the verdict was.

- **It is as strict.** No fault's length, order or victim changed, nor any limit. Each fault must now happen, and last its whole time. The final read of a shard is repeated only while it gets no answer, within the old deadline.
  da19681's change to `flipped_bit_in_the_key_store` is stricter: it allows no stop, where it allowed two.
- **Two things are milder,** as that entry says. A storm thins out on a slow machine. A recovery or a `cluster lead` can take up to a minute and only show in the summary; no promise bounds either.
- **We found no deadlock.** A moment waits only for strictly earlier ones. A wait on the board ends after 600 s, and one recorder's failure ends the others. That also ends the one loop with no bound, in `lose_all`.
- **It can still miss its plan** if a victim does not lead within a minute, or if `reopen` fails ten times while the restore, which it does not wait for, is under way. We saw neither in `restore`.
- **A slow machine can still fail CI:** with 3 if a recorder stalls for about a second in an outage, and with 1 if congestion stretches the mute worker's lease to the four that it waits.
