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
