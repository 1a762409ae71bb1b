# Jobs were "never read back"

Two overloaded runs of `many-queues` on 0.3.0 failed `history_is_complete`, with 50 and 2,184 jobs that "were never read back". That could have hidden lost work. **It was the lab's fault,** and overload was not needed.

## Finding it

The words come from the check of `[controls]` alone. The ordinary load's check says "it was not read at the end", and had not complained.

The first guess was the read-back's limit of 120 s, or one read that hung and held up the rest. Either would leave any number of the 100,000 or so keys unread, and both counts were small. So the other candidate was a job that joined the history after the read-back had listed its keys.

The sender called `sleep(until(due))` before each job. Tokio rounds even an empty sleep up to its next millisecond, so a sender that is behind sends under a thousand a second, and `many-queues` asks for 2,000.
It was still sending when the drain's 60 s ended. At `--scale 0.4` it needs 800 a second, and can finish within the drain, which is why that passed.

All four runs had 0.3.0's servers, on four cores of a busy machine:

| load | lab | ordered jobs sent a second, of 2,000 | never read back |
| --- | --- | --: | --- |
| those jobs and little else, for 10 s, with a drain of 5 | 0.3.0 | 558 | 154, all sent from 15.001 s on. The last that was read was sent at 14.999 |
| | mended | 2,009 | none of 20,090 |
| `many-queues --scale 0.25`, with those jobs and their keys at full size. Waits reached a minute | 0.3.0 | 160 | 492, all sent from 108.944 s on. The last that was read was sent at 108.933 |
| | mended | 2,000 | none of 104,745. Every promise held, over 1.6 million keys |

Of the 492, the cluster had acknowledged 490 and reported 469 as finished when the history was written. The histories of the first two failures were not examined.
At full size, on 32 cores, the mended lab read back all 124,927 of the controls' jobs, and every promise held over 6.2 million keys, with 910,000 refusals.

## The fix

- The sender uses the ordinary load's pacer, and enters each job in the history itself. The read-back waits for the senders, however late they are.
- The read-back's limit was changed to 120 s without an answer, and then put back to 120 s in all, since it was not the cause.
- The controls' shard slept 3 ms in each keyed commit, to expose a key that is freed early. At the true rate that is 333 a second, or all of its time. It now sleeps once as it saves a batch, and notes the batch's commits as applied after that. So each is still at least 3 ms late.

Stopping the senders at the deadline was rejected: the run would pass with less than its load.

**Earlier figures for `many-queues` had under half of its ordered jobs.** Time both sides again under the mended lab.

The test is `jobs_of_the_controls_that_are_sent_late_are_read_back`. It stops the lab until the drain is over. With the old lab, 122 of 7,000 jobs were sent and 120 read.
