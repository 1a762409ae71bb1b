# A backup that lacks a page can pass for a sound one

**Found by** a model testing the fixes to disks and tokens.

**How it shows.**
1. Run a group of one on 0.2.0 with `--snapshot-every-mib 1`, finish 100 jobs with results of 60 kB, and take `gavel cluster backup nightly` with 0.2.0.
2. Start the replica on the new build, and flip a bit at byte 100,000 of `keys/*kept*.pages`.
3. Repeat the same command. It prints "a sound backup", exits with 0, and replaces the only good copy of the page.
4. 0.2.0's `verify` agrees. Its `restore` fails with "a copied page is damaged".

Separately, with the new command: take a partial backup from one replica of three while the others are down. Start them, so that the page is repaired. `--since` that file prints "a sound backup", and `verify` of the chain says that it lacks the page. Both exit with 0.

**Promise.** Damage to a backup is noticed, a file is replaced only once the new one is checked, and backups can be rolled back until `gavel cluster upgrade`.

**Cause.** `read_pages` (`crates/server/src/api/backup.rs:115`) sends stand-ins to any caller, and 0.2.0 checks pages only when it restores. `verify_increment` (`crates/server/src/restore/chain.rs`) does not count the base's stand-ins. Both came with ac5d6441.

**Control.** The new command keeps the file, and exits with 1, in `damaged_page_stops_backups`.

**Fix.** Stand-ins go only to a request with `even_if_partial`. Any other stream is broken off, as it was in 0.2.0. `verify` exits with 1 for a partial chain, and `--since` refuses a partial base.
Adding the base's count to the increment's would not do: the next increment reads only that one, and would be called sound.

**Cost.** Until the page is mended, backups are whole, or continue a sound one. 0.2.0's `verify` still passes a partial file that the new command wrote.

**Test.** `a_backup_that_lacks_a_page_passes_for_sound_with_nobody`.
