# An unseated replica hid its log from a roll call

## How it showed

In a schedule among the unit tests, and never on real processes. Of five, `a`, `b` and `c` acknowledged an entry. Before `c` knew that it was committed, [a dead run's claim unseated it](a-dead-claim-unseats-a-sound-replica.md).
Then `a` and `b` were rolled back, which is a minority. Every replica answered their roll call, and the entry was lost.

## Cause

A stale replica answers a roll only for what it knows to be committed, since it is among the lost disks that the roll allows for. But `c`'s was stale only on the others' word, and had lost nothing. So it made a third lost disk.

## Fix

The log records that a disk is stale only because it has given way (`HardState.has_given_way`). Such a replica answers a roll for its whole log. If that is the best of all, the others cannot elect a leader without it,
so it then counts by its own roll call, as an unvouched disk does, provided that a majority counts without it. Damage, or a witness that is ahead, clears the mark.

To call it unvouched from the start would be simpler. But `--trust-disk` would then believe a directory that is known to have been left.

## Test

`a_replica_that_a_dead_claim_unseats_still_answers_a_roll_for_all_that_it_acknowledged` lost the entry without the fix.
`a_directory_that_was_left_does_not_count_by_a_roll_if_another_has_more` and `a_disk_that_has_given_way_says_so_until_it_is_found_to_have_lost_something` hold its edges.

## Cost

One byte in each write to the log. If such a replica has the best log, the others' roll call waits for it to lead. If no majority counts without it, the group waits for an operator, as it did before, although this disk may be sound.

## Attack

The first version had two bugs, both fixed: [a directory that was left made up a majority](a-left-directory-made-up-a-majority.md), and [the mark broke the log's replay after damage](a-mark-broke-replay-after-damage.md).

After those fixes, 1,900 random schedules were run once on the unit tests' cluster, of three and five. A minority was moved and brought back on directories that it had left, among partitions, restarts and reboots.
In 400 of them two live runs of one replica took turns on the network. Replicas gave way about 7,000 times, and then counted by a roll about 570 times. No entry was lost, no epoch had two leaders, and every group recovered.
They did not change the group, and are not kept. A crash between the log's write and the witness's was only read: the mark is in the same frame as the standing, and a disk that is recorded as stale stays so whatever the witness says.
