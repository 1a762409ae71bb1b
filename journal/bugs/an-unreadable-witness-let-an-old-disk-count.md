# An unreadable witness let an old disk count

**Found by** a model reading the fixes to disks, as a lead. The model that fixed it reproduced it.

**How it showed.** A replica with `--trust-disk` started on an old disk, and one read of its witness failed. It counted, made a majority with a replica that was behind, and an acknowledged job was not found.

**Cause.** A failed read was taken for an absent witness, which is what that flag excuses. The start then wrote over the evidence.

**Fix.** The witness is read once, as it is opened. A bad sector is treated as one in the log is: nothing changes until it can be read, or the others serve without this replica. In that case the disk is stale. Any other error stops the start.

**Test.** `unreadable_witness_lets_an_old_disk_count`.

## Three more leads from the same review

- **A read error while 0.1.0's keys were imported** counted as damage, so the directory was set aside, and a group of one never started again. The archive takes a read error for a page to repair, but nobody else has staged pages.
  It now stops the replica and notes nothing. The next start reads those pages, by the rule above. Test: `a_read_error_among_staged_keys_is_no_damage`. That start has no test.
- **`server --check` passed an even number of founders.** A replica that joins may list any number, so it is refused only if the directory is formatted and has never run. Test: `bad_server_settings_are_named`.
- **Stand-ins that are sent to a replica of 0.2.0** do no harm, by reading. Its `Pages::check_copy` refuses them before anything is written, and the fetch ends and is tried again, as it would if they had been withheld. It was not run.
