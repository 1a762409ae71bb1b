# A program that had exited was timed out

Found by a model reading [the wait for a failed program's filters](a-slow-filter-hid-give-up.md).

**How it showed.** Programs left `echo x | sleep 100 &` and exited at once, under a timeout of 5 s. At-most-once jobs were `lost`, whether the exit code was 1 or 0. With 0 that was so in 0.2.0 too.

**Cause.** `gavel worker` waits 11 s for what passes for a filter, and did not know the attempt's timeout.

**Fix.** A `Dispatch` says how long is left. The waits end 0.5 s before that, or after three quarters of what was left at the exit if that is later. The ending is then judged as it would be after 11 s.
The first version told takes too, and the simulator failed because a repeated take got a different answer.

| not chosen | why |
| --- | --- |
| undo the wait after a failure | a slow filter would hide `gavel: give up` again, and successes would still time out |
| read the job for its timeout | a further call, which can fail, and a read does not say when the attempt began |
| report the exit, to stop the timeout | a change to the log, for the same result |
| a field in the Rust SDK's `Attempt` | programs that build or destructure one would no longer compile |

**Cost.** A new field in the protocol, which 0.2.0 neither sends nor reads. A filter that needs that margin loses its output. A program that outlasts its timeout only because an outage put that back gives its filters 1.5 s.
The worker counts from when the dispatch arrives, so one that took longer than the margin on its way can still time out. So can a program that leaves a process running and exits within 50 ms of its timeout.

**Attack.** The margin was at first 1 s, or a quarter. A model attacking the fix showed that a filter which needed 3.3 s of 4 s then failed its job for good, where 0.2.0 succeeded.
And under a timeout of 600 ms, `(sleep .5; echo hi) &` was killed early, and the job succeeded with an empty result.
The second version had 0.5 s, or an eighth, and killed nothing before its second was over. Another model showed that `sleep 100 & echo whole` then lost its result under a timeout of 1 s, and timed out if syncs took 50 ms.
That program is the commoner, and the guide already says to `wait` for what prints. So the early kill is back, and listed, with a margin of 0.5 s, or a quarter.
Both attackers' scripts have only fractions of a second to spare, so unit tests stand in for them.

**Tests.** `exited_program_times_out`, `output_is_waited_for_until_shortly_before_the_timeout` and `a_short_wait_leaves_time_to_kill_what_holds_the_output`.
