# Attacks on the core's fourth fixes

A model testing the core read these commits, and attacked release builds of 33aba6fc and 7033febc on real processes, on five cores of a busy machine. The fixes for what it found were not run.

## Bugs

| case | promise | |
| --- | --- | --- |
| `jobs_behind_many_held_keys_fill_the_disk` | P2, P9 | new with 3f04c81d, which reads the page of a line's first job although its key is held |
| `preferred_leader_with_slow_reads_stays` | P87, P95 | new with d9d9a9ab: a leader counts its own earlier terms as other disks' slowness |
| `snapshot_lets_jobs_into_its_own_room` | P2, P9 | older. While a snapshot is being saved, none seems to fit |
| `smaller_snapshot_meets_dead_letters` | P2, P9 | older. The monitor goes by the last snapshot's size, and the core by the next's |
| `successor_dies_in_a_handover_on_slow_disks` | P82 | older. With syncs of 0.95 s, the next write takes 5.4 to 6.3 s |

The three that stop a replica were shown in a group of one, on a disk that another program had filled. Three runs with no such program did not stop it.

## What was run against each commit

| commit | |
| --- | --- |
| 810e8c33, votes that share a sync | 80 timed stops, kills, pauses, cuts and handovers, with every sync at 0.1 to 0.95 s, in groups of three and five, two of the four beside 0.2.0. Saves never paused for 5 s; one new write took 5.6 s, after two faults at once. Two runs of the core's checker with kills during such elections, one with power cuts on ext4 and one beside 0.2.0, lost nothing |
| 5465d1a0, patience around a large job | its case, and nine losses of the majority amid jobs of 600 KB. Errors took 1.2 s at most |
| d9d9a9ab, slow reads | one replica with reads of 8 and 20 s, in the preferred zone and with none preferred |
| 295746bb, 3f04c81d, e365fbc1, pages on full disks | the backoff's case; 17 random backlogs, which all drained; hundreds of jobs that fell due behind one held key, or behind many |
| dead letters' room | the two cases about snapshots, one disk filled by Gavel alone, and the checker with full disks |
| increments of another history | three chains of about 60 backups each, through expiry, kills and wipes, one from 0.2.0 across the raise. No sound increment was refused, and 38 restores as drills passed. Their contents were not compared |
| d9523f93, and late votes | read, and `votes_fill_the_disks` was run |
| 367e2a9e, read errors | read, and its case was run |
| 9a2a5b55, a torn persist record | only read. The power cuts tore no sector |
| 48c098a9 | only read |

Before its raise, the checker's run beside 0.2.0 complained of wrong bulk totals, which are among that release's known bugs, and once of two missing ticks, amid kills of the whole group. Neither was traced.

## Leads

- If a successor dies just after it has stood, with syncs of 0.95 s, about 70 calls get `no_quorum` or `outcome_unknown`, in 8 runs of 8. Before 810e8c33 the old leader was still there, and none did. With syncs of 0.6 s none does.
- By reading, when dead letters' room allows no attempt, under 4 MiB, the error about room for a result is not logged.
- By reading, open transactions can shrink a snapshot as cancellations do, and results then have the room that it needs.
- A disk that results have filled until no snapshot fits frees no log, and so goes on filling until no job starts.
