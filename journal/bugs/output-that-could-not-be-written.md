# Commands exited with 0 when their output could not be written

**Found by** a model testing the command line, with `/dev/full`.

**Cause.** `output::say` dropped every error, where only a closed pipe was meant. So `gavel job list >file && gavel job dismiss` went ahead on a full disk.

**Fix.** The first such error is kept, and turns exit code 0 into 1. A submission then names its key on standard error, and a batch stops.
Exiting at the failed write would have been simpler, but would cut short a command that prints between its steps.

**Test.** `a_command_fails_if_its_output_cannot_be_written_unless_the_reader_has_left`.
