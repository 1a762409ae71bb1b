# Review of the fixes for old disks, and of the upgrade from format 4

By a model that wrote neither. The trials used real processes on loopback, most of them under load, and 1ceb87d's own binary for the old side.
Nearly all ended by repeating each acknowledged key and comparing the replicas' audits.

## What broke

| fault | cause | fix |
| --- | --- | --- |
| **A gateway of 0.1.0 that was left running served the upgraded cluster, and answered wrongly:** an abort that was `retryable` read as not. By the same route it drops `truncated`, `ends_at_reopen` and the shards' stamps | a gateway decodes replies, and the link's version had not been raised | the link is at version 2, and each side refuses the other |
| **A stored job started before its transaction was applied,** as soon as the upgraded cluster served | format 4 made it ready at the decision, and the conversion left it so | it is held, if it has not started |
| The changelog's way from one replica to three made waiting jobs `lost` | it and the refusal left out "let open jobs finish" | both say so |

## What held

- **Upgrades:** a bare majority beside an old minority; one replica at a time; a laggard that needed a snapshot of format 4; 60 kills in the first seconds; revoked tokens, also before a majority ran; an `add` and a `replace` under way; a restored cluster with doubts, and one that had never started; a quarantined shard; a pinned attempt; a payload of 900 kB; a backup from before the `Upgrade` entry; a group of one after a reboot.
- **Size:** 300,000 open jobs served after 4.6 s, against 1.4 s for a restart of the old binary. With 200 MB of payloads it took 4.4 s and 0.9 GB, against 1.1 s and 0.3 to 0.7 GB.
- **No false alarm** in 40 rounds of kills, pauses, reboots and emptied disks, nor after every directory was copied and its tables' modes changed, nor for `trust-disk` after a power cut.
- **Single files:** each file and folder of a directory in turn was removed, set back, or taken from another replica. The replica refused to start, was rebuilt, or had the others' audit.

A running process was not really set back: only the simulator and the exact schedules do that.

## Can the fixtures fail?

| the upgrade was changed to | the fixtures' tests |
| --- | --- |
| drop the jobs, reset the tokens, drop the keys that the old log finishes, skip `import_keys`, or skip a backup's key | failed |
| skip the bound on growth | failed, in a test that was added for it |
| change the witness's subject | passed, since they hold no witness. A test of storage now pins the subject |
| skip `import_restoration` | passed. They hold no restored cluster, no revoked token and no retry |

## Tests that the fixes changed

- The three tests of rejoining now mark their old disks as from format 4, which alone allowed such growth. The new rules have scenarios of their own.
- The storage tests and the lab set files back in the same folder and under the same seal, which is harder to notice than before.
- `disks_from_before_a_newcomer_came_do_not_pass_for_the_smaller_group` is weaker, because a group can no longer grow while a voter is away. It no longer shows why a roll call asks members that have no vote.
- The promise check's `copy_from_a_smaller_group` grows the group on the old binary, and is otherwise the same. `group_changes_as_leaders_stall` no longer pauses the leader during a *first* `add`.
- The simulator's lease check rightly leaves out heartbeats that a later claim has overtaken, but it does not count that claim either.
