# When a program is done

**Problem.** `gavel worker` must say when a program is done, and its output may still be in a filter when it exits. Release 0.3.0 guessed from `/proc`: a leftover process had 1 s, or 11 s if it looked like a filter of standard output.
Five bugs were fixed by refining that guess, and three known issues were left. Then `seq 20 > >(slow-filter > file)`, whose filter holds only standard error, left 9 of 20 lines in the file while the job succeeded.

| option | what goes wrong |
| --- | --- |
| refine the guess again | nothing outside a process tells a sleeping filter from an idle helper. Each refinement had moved the error elsewhere |
| done at the exit | loses whatever is in `tee` |
| done when every descendant has ended | `ssh`'s control master or a build daemon holds the job for ever, and redirecting its output does not help |
| **done at the exit, once both outputs have ended** | `helper &` holds the job until its timeout, as it holds `$(...)`. That is a visible wait, and no wrong answer |

The last was chosen, since people know it from shells, `ssh` and Python's `subprocess.run`. It deleted `filters.rs`, four constants and the worker's need to know the cluster's deadline.

**What it costs.** A program that relied on its helpers being killed after a second now holds its job, for ever if that has no timeout. The worker logs that after a second, with the remedy.
A process that has neither output open is still killed when the program is done, so `> >(filter >file 2>&1)` needs a `wait`.

**Two details.** The payload is now fed until the program is done. It was cut off at the exit, so a reader in the background took the first 64 KiB for all of it.
And a `gavel: give up` that the program itself has printed last stands, whatever a leftover prints later. All that the program wrote is in the pipe at its exit, so that needs no clock.

**No shell.** The two guards that clean up after a killed supervisor are shells, and the container image has none. Making them copies of the binary was rejected: `kill -9 $(pidof gavel)` may find processes by their executable, and would take the guards too.
Without `/bin/sh` there are now no guards. Such a root is a container's, whose end kills everything.

**Tests.** `a_program_is_done_when_it_has_exited_and_both_of_its_outputs_have_ended`, `only_the_timeout_ends_the_wait_for_a_programs_output_and_that_is_no_success`, `a_worker_runs_programs_where_there_is_no_shell`.
