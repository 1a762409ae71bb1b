# L3: damage in the log was taken for a torn end

## How it showed

After 300 saved jobs and a power cut, one bit was flipped in the 11th. A lone replica served, and 290 jobs were `not_found`. So were they in a group of five,
where `trust-disk` accepted that disk. A lone replica that still had its witness did not serve, but erased the 289 sound frames.

## Cause

Replay took whatever followed the first bad frame of the newest segment for an unfinished write, and cut it. Nothing on the disk said how much had been synced.

## Fix

Each segment starts with a *persist record*, as in "Protocol-Aware Recovery for Consensus-Based Storage" (FAST 2018): how many of its bytes have been synced, and whether
the next segment has. It is overwritten after each sync, so it never claims too much, whatever the order in which pages arrive. It is apart from the frames, so it also shows a
zeroed end, a shortened file and a missing newest segment, which looking for sound frames beyond the bad one would not.

A log that falls short of its record is damaged. The disk becomes *stale*: it counts in no quorum until the others have brought it up to date, and `trust-disk` wants `--accept-data-loss`.
A crash during that recovery does not hide the damage. Whatever is cut, torn or damaged, is first copied, and ends up in `damaged/`.

The record becomes durable with the next sync, and only then is the write acknowledged. Under load that is the next batch's sync, and otherwise one of its own.

No single sync would do. Take the disk at two moments: *A*, during the sync of a write, with only some of its sectors in place, and *B*, after that write has been acknowledged. A power cut at *A* is ordinary,
and the replica must start. Damage after a power cut at *B* can turn the disk into the very bytes of *A*, unless something was synced in between. Now that damage would also have to put the record back to an earlier value,
checksum included. That is an old copy of the disk.

Syncing twice whatever the disk broke the five seconds: with one disk of 600 ms in a bare majority, writes stopped for 5.2 s even with no election. So after two syncs in a row of over 250 ms, a replica becomes *hasty*.
Its record says so, and once that is durable it acknowledges after one sync, until a sync is quick again. A hasty log that has lost its witness may lack its last write, so it is not taken on an operator's word
without `--accept-data-loss`. It stays so through restarts, until it is confirmed. It is not stale, or a power cut amid slow disks would need an operator even with every replica back.
The only voter, or a replica with `--trust-disk`, is never hasty.

## Test

`crates/storage/tests/storage/fuzz/power_cuts.rs` flips a bit at every byte, zeroes and shortens from every byte, loses every subset of one write's sectors, and crashes at every step of recovery.
`standing::rot_in_the_middle_of_the_log_is_stale_after_a_reboot_and_what_follows_it_is_kept` checks a real directory.
`crates/server/src/disk/log/tests.rs` cuts the log short at every byte after each acknowledgement, and the case `slow_disk_is_trusted_after_a_power_cut` covers the refusal.

## Cost

The segments' format changed. Each sync writes one more page, and each new segment takes one more sync. Every commit waits for one more sync.
If a disk that a failover needs turns to 600 ms at that very moment, writes resume after 3.0 s, or 4.8 s in one run of three that took a second election. It was 2.4 s. If it was slow already, it is 3.5 s, as before.
When every disk turns to 700 ms at once, the longest wait for a save was 4.8 s in two runs on a loaded machine, against 4.0 s in one run before.
The only voter, or a replica with `--trust-disk`, waits for both syncs however slow they are.
Nothing deletes what is kept in `damaged/`: one write for each crash that tears one.

## Attack

The first fix synced twice only on a replica that is believed alone, and left damage to a group's last sync as a known issue. That is closed as described above.
Refusing to trust any torn log would not have closed it, since a last write that is zeroed or cut off looks clean. Writing each batch twice within one sync was considered, and not tried.
The new tests failed with the wait taken out, and with haste forgotten at a restart. The case failed on the first fix. The original reproduction holds.
The simulator still acknowledges after one sync, and is never hasty.

The second sync and haste were then read by somebody else, at each change of haste, each new segment and each restart. No acknowledgement gets ahead of its record, but for this:
a hasty replica that becomes the only voter still acknowledges the write in hand after one sync. To lose that takes a power cut before the next sync, and damage to that very write. It was not run or changed.
`gavel_log_sync_duration_seconds` leaves out a sync that is for the record alone.

**The replaced test** `known_issue_damage_to_the_last_sync…` was reviewed. It harmed the disk after one sync, when nothing is acknowledged any more. Its successors apply the same harms at each moment of acknowledgement,
and excuse only a standing that no operator's plain word overrules. They are as strict.
