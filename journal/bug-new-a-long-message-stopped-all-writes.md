# A thin leader's long message stopped all writes

## How it showed

The leader of five could send 5 Mbit/s, and the others were sound. After one job of 1 MB, nothing was saved for over 5 s, in 4 runs of 8. The rest had an early election.

## Cause

[P14](bug-p14-a-large-job-deposed-the-leader.md)'s fix made each part of a message a sign of life. The leader stepped down after 2.5 s, but the heartbeat that said so waited behind the message, and so the followers went on following.

## Fix

A follower gives its leader up once no whole message has come for 3.5 s. If every link is that thin, the job would then never pass, so the time doubles with each leader that it gives up, for a few minutes.

## Test

`thin_leader_sends_a_large_job`, in `regressions/`, and `a_leader_whose_message_takes_too_long_is_replaced_and_its_successor_is_given_longer`.

## Cost

Where every link is under about 10 Mbit/s, a job of 1 MB can be lost to an election before it is saved, and must be sent again. The SDKs do that.

## Attack

With every one of five replicas at 5 Mbit/s, a job of 1 MB was resent until it was saved, and then a small one. In four runs each, that took 9.2 to 9.5 s and two elections before the fix, and 14.5 to 21.4 s and four to six after it.
So where all links are thin, the pause is about twice as long. The job always got through.
