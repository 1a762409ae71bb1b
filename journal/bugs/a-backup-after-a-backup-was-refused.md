# A backup straight after another was refused

**Found by** a test, `new_command_cannot_back_up_the_last_release`, which failed once on a busy machine with "this replica is giving a backup already".

**Cause.** A replica gives one backup at a time, and its thread gave up its turn only after the stream had ended. The next command could come first. That is the product's race, and a script that takes two backups in a row meets it too.

**Fix.** The command asks again, for `--retry-for`, as it does after other refusals. That also covers replicas of 0.4.0, which the test runs.

**Test:** only that one shows it, and only by chance. We did not hold the race by an event.
