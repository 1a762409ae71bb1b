# An attack on the short log, compression, full disks and spreading

A reader who wrote none of it attacked [compression](../decisions/compressing-entries.md), [the room on full disks](../decisions/room-on-full-disks.md) and [spreading](../decisions/spreading-participants.md). The machine was very busy, so nothing here is a timing.

Compression and spreading begin only under loads that no test with real processes reaches, not even CI's rolling upgrade. So most runs used an *eager* build, which compresses every batch at version 7, and spreads any load. That was three constants, and is not kept.

## What broke

| | how it was seen | what was done |
| --- | --- | --- |
| A start expanded the whole log after the snapshot at once, to look for revoked tokens | 48 MiB of log, with equal payloads, took 985 MiB to start. A laggard takes 64 MiB ahead of applying, counted compressed, so one that restarts could need gigabytes (reasoned) | Entries are expanded one at a time: 432 MiB. `restart_expands_its_whole_log` |
| Spreading sent away programs that have one fixed address | Ten such workers stayed, and the machine then opened about 22 connections a second for as long as it was watched, against about one. Eight such streams also stop every later round at their gateway, so in the simulator free clients stayed on the leader | A `Hello` without `shares_search` already says so, and those streams are no candidates. The lab has such clients, so this may be why a leader once kept its streams. That was not checked |
| Running jobs take the room of a snapshot | Eleven jobs of 1 MB were running where no snapshot fitted. Others were cancelled until one did, the eleven failed, and the replica stopped. So it did with thirty that began before another file came | Open: `running_jobs_meet_a_snapshot` |
| Keyed jobs stall once other files have taken the reserve | With 28 MiB free, 3 of 100 due jobs ran, while another queue's job had room. The author knew of it | Open, and now marked: `held_key_holds_up_due_jobs_past_the_reserve` |

The fix for the third is for a snapshot to leave room for the payloads of the attempts that are running in its image, and to count those in the size of one that is skipped. The image cannot yet say that sum.
Two shortcuts were rejected by reasoning. Leaving a quarter of the snapshot's size skips snapshots that are safe, and does not cover jobs that began earlier. Counting 1 MiB for each attempt lets a thousand small, long jobs hold up the snapshot that would free the old log.

## What held

- **A roll from 0.3.0, back, forward again, and the raise,** at 4,500 operations a second with three gateways, two leader faults and 30% at-most-once jobs, on the eager build: 438,977 keys, no broken promise and no error. A first run ended before its schedule did, which was too tight for gateways' stops.
- **The gate.** `compressed_entries_wait_for_the_raise` reads the real logs at each step of a roll. It then crashes every replica, and restores a backup. It fails with the gate removed. Backups hold an image and no entries, and no tool but a replica applies a log.
- **The lab's `total-power-loss`, `damaged-files` and `three-killed`,** eager, with five times the load, 1 MiB of log and a snapshot for each MiB, so that segments were reused throughout. `shelved-jobs` passed as it is. A damaged entry fails its frame's checksum before anything expands it.
- **A 62 MB copy at 20 Mbit/s under load, with the leader killed after 4 s,** and 32 MiB of log: one fetch, and it served after 49 s.
- **ext3, which refuses `fallocate`:** filled until work was refused, and killed three times. Every saved job ran.
- **One voter of 400 MiB among disks of 1,500:** work was refused in time, all 405 jobs failed into dead letters, and nothing stopped.
- **At-most-once jobs on moving workers:** two workers each of Rust, Go, both Pythons and TypeScript, with the lead given to the fullest replica every 7 s. All 184,400 jobs started once and succeeded.
- **A shard that reattaches while its prepares are held,** by reading: attaching sends all that it is owed, whatever is held.

## The author's tests of spreading

They had never been seen to fail. Five fail without spreading, three without emptying the leader, one without the wait for a surplus to last, and one without the rule for zones.
None failed without the budget of rounds: the test for it allowed 15 moves in the last 10 s, and there were 10. It now allows those 15 in the last 20 s, which have 5 with the budget and 20 without.

## Not tried

A small disk hovering at 8 MiB free, and shedding together with spreading.
One run had a follower away for 38 s of 56,000 operations offered a second, at the default sizes. It fetched one snapshot, and served 1.3 s after its start. The starved run was cut short while it drained, so its history was not checked, and how far behind the follower was is not known.
The lowered memory limit across elections was only read: each replica works it out, and a new leader's first entry has its own.
One slow follower does keep the leader from being emptied, for 30 s. That is the design's choice, and the manual now says so. Changing it needs an idle machine to measure on.
