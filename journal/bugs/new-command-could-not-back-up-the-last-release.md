# The new command could not back up a replica of 0.2.0

**Found by** a model testing the operator's tools. It was never released.

**How it showed.** The first step of an upgrade exited with 2: "field 4 of gavel.v1.BackupRequest is unknown".

**Cause.** [An earlier fix](old-command-takes-a-partial-backup-for-sound.md) made the command always send `even_if_partial`, and a replica refuses a field that it does not know.

**Fix.** After `invalid`, the command asks once more without it.

**Test.** `new_command_cannot_back_up_the_last_release`.
