# A backup to a pipe wrote nothing

**Found by** a model testing the operator's tools.

**How it showed.** `gavel cluster backup /dev/stdout | ...` said "a sound backup", and its reader got only that message. A link's target kept the old backup.

**Cause.** The checked draft was renamed over the path, whatever was there.

**Fix.** A path that exists and is not a regular file is refused, as is `-`. Writing through a pipe would send the bytes before they are checked, and following a link would let whoever shares the folder choose the file.

**Cost.** A script that backed up to a link must name its target.

**Test.** `a_backup_replaces_no_pipe_and_no_link`.
