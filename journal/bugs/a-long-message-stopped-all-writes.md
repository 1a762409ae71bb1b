# A thin leader's long message stopped all writes

## How it showed

The leader of five could send 5 Mbit/s, and the others were sound. After one job of 1 MB, nothing was saved for over 5 s, in 4 runs of 8. The rest had an early election.

## Cause

[P14](p14-a-large-job-deposed-the-leader.md)'s fix made each part of a message a sign of life. The leader stepped down after 2.5 s, but the heartbeat that said so waited behind the message, and so the followers went on following.

## Fix

A follower gives its leader up once no whole message has come for 3.5 s, if its own link is better. To find that out, after 2.5 s it sends the other followers a *sample*, an eighth as long as the message.
It gives the leader up only when the samples show that it could have sent every copy twice over in the time that it has waited. One that was too slow is repeated after three times what it took, or when the wait has doubled.
A link that allows a burst can flatter a sample, so the 3.5 s also double with each leader that it gives up, for a few minutes.

An oversized message earns the longest failure timeout from its header on. Followers used to give the leader up between its first two parts.

## Test

`thin_leader_sends_a_large_job`, in `regressions/`. In `crates/core/src/consensus/tests/election.rs`: `a_leader_whose_message_takes_too_long...`, `a_thin_leader_is_given_up_only_once...`, `a_leader_is_not_replaced_between_the_first_parts...` and the three on samples.

## Cost

Two more kinds of message. In a group of five, each follower that is held up sends three eighths of the message's length each time.
A thin leader lasts longer than 3.5 s if the samples take over 110 ms, beyond four round trips. For a job of 1 MB, that is where the others have under about 25 Mbit/s, by arithmetic.

## The first fix made it worse where every link is thin

It had no samples, and relied on the doubling. Each election started the job again, and the client's retries put it in the log more than once.
These are five replicas at 5 Mbit/s each, with small writes through all of them, and one job of 1 MB that is resent to the leader's gateway until it is saved. Its four copies take 6.7 s.

| | runs | until the job was saved | longest pause in writes | elections |
| --- | --- | --- | --- | --- |
| never giving the leader up | 6 | 7.5 s in three; 23 to 24 s in three, which began with a needless election | 7.1 to 14.1 s | 1 to 6 |
| the first fix | 9 | 19 to 29 s | 5.7 to 14.1 s, and up to two more of 3.6 s | 3 to 6 |
| tried: more patience once another replica's link has been seen to be thin | 9 | 19 to 41 s | 5.8 to 31 s | 1 or 2 |
| samples | 6 | 7.3 to 7.6 s | 7.1 to 7.3 s | 1 or 2 |

Sent through a follower, the job was saved after 9.0 to 9.7 s in six runs, and the longest pause was 7.3 s.
No test in CI runs this case on real processes, since one needless election on a busy machine would fail it. The simulator does not deliver a message in parts.

## Attack

**`thin_leader_sends_a_large_job` failed 3 runs of 42** on a busy machine. The first samples on a connection took about 10 ms in most runs, but over 100 ms in one in five, and the next came only at 5 s.
A sample that was too slow is now repeated soon, and the second took 2 ms at most. `samples_that_were_a_little_late_are_sent_again_in_time` tests that.
It fails without that change, after which the case passed 44 runs of 44. The announcement's test fails with the announcement taken out.

With the leader alone thin, writes paused for 4.3 s at most: at 1 to 5 Mbit/s, with three, five and seven replicas, with some dead, with TLS, and with four jobs at once. One follower that receives slowly cost no election.
With three replicas that all have 2 Mbit/s, a follower gave the leader up within 0.3 s in some runs, and then served 9 s after the others: 3 runs of 19, before and after the change. That was left.
With five at 2 Mbit/s, writes resumed after 18.5 s, but a caller that sent the job again after every 10 s had no answer in 45 s. That was run once, and not traced.

The repeated samples were then read for a loop that would flood a link, and their unit tests were run again. Nothing was found. No new case was run.
