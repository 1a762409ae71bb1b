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

The record becomes durable with the next sync. A replica whose disk will be believed without asking the others, because it is the only voter or runs with `--trust-disk`, syncs a second time before it acknowledges.

## What is left

Take the disk at two moments: *A*, during the sync of a write, with only some of its sectors in place, and *B*, after that write has been acknowledged. A power cut at *A* is ordinary,
and the replica must start. Damage after a power cut at *B* can turn the disk into the very bytes of *A*. Recovery sees only the bytes, so it starts then too, without the write.

- With the second sync, that damage has to put the record back to an earlier value, checksum included, as well as harm the write. That is an old copy of the disk, and only another replica can tell.
- Without it, losing a sector of the last sync before the power cut is enough. The disk is then unconfirmed and waits for the others, so nothing is lost unless an operator runs `trust-disk` for it while
  the write's other copies are out of reach. The second sync on every replica would close this too, but would double the disk's part in every commit. We chose not to, since it takes a majority of the group
  to be damaged or away. It is a known issue.

## Test

`crates/storage/tests/storage/fuzz/power_cuts.rs` flips a bit at every byte, zeroes and shortens from every byte, loses every subset of one write's sectors, and crashes at every step of recovery.
`standing::rot_in_the_middle_of_the_log_is_stale_after_a_reboot_and_what_follows_it_is_kept` checks a real directory.

## Cost

The segments' format changed. Each sync writes one more page, and each new segment takes one more sync. A lone replica, or one with `--trust-disk`, syncs twice for each batch. The time that this takes has not been measured.
Nothing deletes what is kept in `damaged/`: one write for each crash that tears one.
