# P1: attempts at what is left of the crowd

**None of these was kept.** Each was a switch in a trial build of b11f841. This follows [the links' fixes](p1-links-in-a-full-queue.md).

## Slow calls on embedded gateways

A call waits for its stream's next frame, and its answer for the one after, so most take over 1 s once frames are about 600 ms apart. Four ways to space them less were built:

| | what it did |
| --- | --- |
| one connection | Each pair of replicas used one connection for both directions, so that messages carry the acknowledgements. Without TLS only |
| fewer heartbeats | A crowded replica left out every other one |
| quicker decay | Above 500 ms, the spacing fell three times as fast once the queue had gone |
| slower workers | Their frames were spaced by half of the clients' figure, and not a third |

These are runs of `promises/run all --only crowd --through embedded`, on eight cores of a machine with a load average of 23 to 237. No check of safety failed, and none exited with 0.

| seed | code | reads within 1 s | searches over 5 s | timing checks that failed | faults not as planned |
| --- | --- | --: | --- | --- | --- |
| 3811 | unchanged, release build | 49% | 532 of 11,239 | most calls; leaving a minority | a wipe |
| 3812 | the same | 40% | 826 of 13,172 | the same | |
| 3811 | unchanged, debug build like those below | 43% | 363 of 9,777 | most calls | an aim |
| 3811 | one connection, fewer heartbeats | 51% | 200 of 7,555 | most calls | a wipe |
| 3811 | quicker decay | 49% | 427 of 9,532 | most calls | two aims |
| 3811 | quicker decay, slower workers | 57% | 57 of 9,245 | most calls, on one replica | an aim |
| 3811 | all four | 64% | 517 of 9,937 | none | an aim |

Only all four together were clearly better, and not for the searches. Three of them have a price that these runs do not show:

- One connection needs a TLS session that two threads share, and a new rule for who dials and who notices a loss.
- Fewer heartbeats change what the failure detector and the judgement of slow leaders measure.
- Slower workers notice a silent gateway up to 0.6 s later, on paper, which is most of what their lease has to spare.

Not built: moving workers, or the leader's streams, to other replicas. Neither saves a packet, and with two replicas missing all three are full.

**Faults that were not as planned** have two causes. An aim misses because its victim is still catching up, 4 s after the last step was healed (three times), or holds nearly 700 streams (twice). That is this bug.
A wipe became a kill through a race in the check: the leader's machine asked whether every disk was confirmed only 0.1 s before the step, and its question arrived after the other victim had been killed. It now asks earlier; these runs are from before that.

`known_issue_three_replicas_that_are_short_of_packets_answer_the_crowd_of_five_slowly` marks this in the simulator, where it is worse: on each of 96 seeds, hardly any read was answered within 1 s.

## Dials that are ignored in an outage

In `short-of-packets-and-replicas` without gateways, each probe dials afresh, from the crowd's own address. A crowded replica that cannot serve lets in as few as one dial in a hundred, so 15 to 18 probes get no error.

With that rule off, so that dials were ignored only while a queue stood, the lab had one late error (2.35 s). With none of the embedded gateways' stricter rules, it had none in one run.
But without that rule, and with the four savings above, the crowd collapsed: the two survivors took in more streams than they could carry, nothing was saved for 21 s, and 5,536 searches took over 5 s. That is worse than the bug.

To answer every dial in time, each survivor would have to take in 630 streams within a second, at about five packets each, of the 2,000 that it has.
So a fix must tell a stream's dial from a caller's by its first packet, as with a mark in the IP header. That changes the protocol and every SDK, and networks may clear such marks. It was not tried.

## Late errors in an overflow

The SDKs' timer gives no error here, because it counts from the stream's last frame, and no stream is silent for 1.9 s. Each sent ten frames a second before it heard of any spacing, and those get through one by one.
In a trace, a frame came every second or so, with a notice or the answer to an ever older call.

These were tried in the simulator, on the marked test:

| change | slowest answer, s | packets dropped |
| --- | --: | --: |
| none | 5.9 | 96,000 |
| a frame of notices alone does not count as an answer | 4.5 | 99,000 |
| no patience for a young stream | 6.7 | 113,000 |
| both | 2.8 | 113,000 |
| requests are held back while the stream is silent | 1.5 | 22,000 |
| a stream is closed when any call is 1.9 s old | under 2 | 104,000 |

Holding requests back passes the test only by ending the overflow before the cut. With the cut 1, 1.5 or 2 s into the shortage, the slowest answer took 5.6, 4.0 and 3.4 s, against 6.5, 7.0 and 6.0.
It is also much what a real TCP does after a loss. The simulator sends every lost packet again each 200 ms, so its overflows probably last longer than real ones. In the runs above, the slowest refusal took 1.62 s.

A timer for each call cannot be used as it is: an SDK is not told that a call is saved while it waits for its outcome, so it would close the stream under every long wait.
