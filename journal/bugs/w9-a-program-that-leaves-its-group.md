# W9: a program under `timeout` outlived its attempt

## How it showed

`timeout 20 sh effect.sh` had its effect seconds after the job was cancelled or timed out, or its worker was killed.

## Cause

The worker killed a process group, and `timeout` starts its own. So do shells with job control, and `setsid` leaves the session too.

## Fix

Each attempt has a supervisor, which is a subreaper: orphans become its children, so nothing leaves its tree. When the program is done, or the pipe from the worker closes, it stops the whole tree and then kills it, until it has no child left.
Stopping comes first so that no process takes another's death for the end of its input. The shell that kills the program's group is kept, in case the supervisor itself is killed.

A cgroup would also cover that case in full, and processes of other users, but needs rights that a worker seldom has.

## Test

`a_process_that_leaves_the_group_or_the_session_ends_with_its_attempt` in `crates/cli/tests/e2e/workers.rs`, which fails without the fix, and `a_program_does_not_outlive_its_supervisor`.

## Cost

One more process for each attempt. With 8 slots on two cores of a busy machine, 3,000 jobs of `true` took 9.0 and 8.6 s, in a debug build, against 8.7 and 6.5 s for the release build before.
Linux must have `CONFIG_PROC_CHILDREN`; the worker checks when it starts.

## Attack

The original script holds. A process that keeps forking into new sessions was killed at its timeout. With `/proc` hidden, the worker refuses to start and says why; no kernel without `CONFIG_PROC_CHILDREN` was at hand.

A supervisor that got SIGKILL left processes outside the group, while its job was tried again. The worker is now a subreaper too, and kills what it has adopted before it reports the attempt.
It spares the children that it had when it started, but cannot tell their orphans from a program's. `what_a_killed_supervisor_leaves_ends_before_its_attempt_does_and_nothing_else` failed before.
With 43 supervisors killed at random among 80 jobs, no failed job had its effect, and no other job failed.

If the worker and the supervisor were both killed, only the program's group went. A second shell now kills whatever has inherited the attempt's mark in its environment (`guards.rs`), at the cost of one more process for each attempt.
`a_process_outside_the_group_ends_with_a_worker_and_a_supervisor_that_are_killed_together` failed before.

That missed a process under `env -i`, or one that overwrites its environment to set its title. So the mark is now also the soft limit on file locks, which Linux inherits and shows but does not enforce, and which needs no rights.
The same test has such a process now, and failed before.

**Still open:** both are killed, and the process has left the group and shed both marks, or is another user's; or the shells are killed too. Any watcher can be killed with the rest, so only the kernel can close this.

| means | why it is not used |
| --- | --- |
| a PID namespace for each attempt | tried, with `unshare --pid --fork --kill-child --mount-proc` around the program. The escaped process died. But every attempt has the same process id, so of two jobs that used `tmp.$$`, one succeeded with the other's result; and a program cannot signal anything outside |
| a cgroup | it kills nothing when its owner dies, so it needs a watcher that outlives the worker, and rights. That is what systemd or a container provides |
| the same, once for the whole worker | not tried: that is a container. It needs rights or a user namespace, in which `sudo` fails, and two workers' programs would again share ids |
| tracing, with `PTRACE_O_EXITKILL` | not tried: setuid programs would lose their rights, and debuggers and sanitizers could not attach |

Test: `known_issue_a_process_with_no_group_or_mark_outlives_a_worker_and_a_supervisor`.

The mark was read by somebody else. It was then a process id and a time, and is now 62 random bits. It is looked for only if the supervisor dies, so only a process that was given this attempt's environment is killed.
A process id could be reused in the moment between the search and the signal.

**A second look.** A fix was left, and is the second mark above. What remains needs the kernel to end the processes, and each way to have it do so breaks programs that work today, or is the container or service that the README advises.

**The second mark** was read. The supervisor sets it on itself after the shells have started, and then starts only the program. So a process has it only by descent, or by copying it from `/proc` on purpose.
