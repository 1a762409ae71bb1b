# Looser tests, made strict again

By a model that wrote none of the easings in [the table of looser tests](the-late-fixes-and-their-changed-tests.md#looser). Nobody else has reviewed these replacements.

| test | demands now | seen to fail |
| --- | --- | --- |
| `many_limited_queues_stall_commits` | Under 25 ms, in the control too, for the processor time of all threads for an entry, and for the quickest of 100 saves. Neither counts a wait for a processor. The ratio of 30 stays | With the fix out: 75 ms and 83 ms. With it: 1.2 to 1.5 ms and 1.3 to 1.7 ms, at a load average near 40 |
| referee, schedules | It keeps its record through a restore and while the cluster is closed. It judges every tick since the last job, and not only the latest. A skip is excused only by the spec that held as it was made, and never for a tick that a restore must list as lost | A restore that lists only its last lost tick fails 3 seeds of 40. The earlier referee passed all 40 |
| referee, `check_ending` | A written-off row must itself have been in the operator's listing, even one that only its shard knew of | Only where the earlier one does too. A listing that hides every other such part changed nothing in 400 seeds |
| referee, `check_atomic` | A removed shard may keep the prepared part of a commit only if the operator's listing had it, and its record says `written_off` and not `applied`. The exception is the documented one: work from after the backup, on a shard that had not reported | A write-off of a doubt that reads as applied fails seed 5000000055. The earlier referee passed it |

The referees draw no random numbers, so no seed's story changed.

**A wrong guess.** At first the referee judged every tick whatever the clocks had done, and failed 3 seeds of 800. In each, every clock had been slow, and the schedule went over seconds at which it had had another expression, or had not existed. Up to the last wrong clock it now judges only the latest tick, as before.

## Left as they are

| test | why |
| --- | --- |
| conformance's `LEASE`; `a_short_lease_runs_out_before_a_silent_gateway_is_left` | The cluster refuses the shorter lease, so the earlier demand cannot be put |
| `keys_that_sdks_make_under_wrong_clocks`; the simulator's pending removal | Not worked on |
| `crowd_at_the_limit` (ad5fa12c) | Read again, with the same verdict. What was dropped showed that the fault bit, and was no promise. Its three replacements each have a forgery |
| no slow reads of the log in the seeds; the 2 s without gateways | Each would fail on a bug that is still open, and has its own marked test |

## Changes that nobody had checked

From the diffs.

| commit | verdict |
| --- | --- |
| 060d9927, `retiring_a_ca_cuts_a_gateway_off` | **Stricter:** its excuse needs all that it did, and an overslept thread too. That stall may be at any time in the step, and a tenth of the half second that would explain a refusal |
| ea7f70af, the simulated operator | **Sound.** It gives `--despite-silent-shards` only once every shard has reported, and only if one that joined after the backup never had a part, as the runbook says. Other seeds that never ended were [a real bug](../bugs/repeated-restore-forgets-a-missing-shard.md), which it did not hide. The operator never tries a commit or an abort too early, so only cases on real processes test the refusal |
