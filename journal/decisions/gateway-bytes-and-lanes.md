# The gateway passes bytes; lanes were built, and lost

## The problem

A profile of 1ceb87d gave the gateway and the link 45 µs an operation, where 450,000 a second leaves about 12. HTTP/2 and protobuf took 11.6, the gateway's own logic 8.0, TCP 7.5, waking 5.8, checking 5.3 and
building replies 2.7. One lock guards a gateway, and four work-stealing threads serve it.

## What stayed

Neither change has been timed by itself.

- **Replies as bytes** (3dc2408). The replica writes each reply straight from the core's types, and the gateway reads only its id and kind. It decodes a problem, a granted session, and the answer to a call that it has sent twice or that was interrupted.
  Frames look the same on the wire, so the tests that play a replica still can. Tests compare what is written with the generated code's bytes.
- **Flat tables** (e8877c6e) for a stream's calls and for participants. A call stays in one box.
- **A request is still copied once,** on arrival. As a slice, a small call in a long wait would keep its whole frame in memory.

## Lanes: built in 803e8bd4, taken out in 4a0b0834

A lane was a thread with its own runtime, connections, calls and links. Once a tick, lanes shared what they held, and the first lane's verdicts on the home, congestion and draining. The others pinged every 200 ms
while idle, and an idle lane ticked every 20 ms. There was one for every two cores, up to four, and more while all were busy. A connection's load is unknown when it arrives, and it stays in its lane, so connections were dealt out to all lanes at once.

| on a quiet 32-core machine, in runs of 4 s | without lanes | with four |
| --- | --- | --- |
| 45,000 a second: p50 / p99 in ms; the replicas' cores | 7.8 / 13; 12.7 | 8.5 / 13; 13.8 |
| 225,000 a second: p50 in ms | 21 to 23 (one run: 54) | 31 to 34 |
| the same: a reply's wait for its frame, in ms | 0.12 | 0.4 to 0.5 |
| 450,000 offered | drained | did not drain in time |

Over HTTP, with 512 callers, three replicas and `wrk` on four cores of a busy machine, two lanes carried 42,700 jobs a second against 33,500. That was one run each, and the builds differed in more than lanes, so it shows little.
Two fifths of the lanes' time was in the kernel, and no function of ours took 1%.

In the simulator, 800 fresh seeds kept every promise on an early version. The scenarios found three things:

- **A crowded leader lost the lead more often.** `slow_a_leader_in_a_crowd` changed leader on 0 of 24 seeds with one lane, 3 with two and 1 with four. In the one that was traced, the leader's queue swung between 9 and 37 ms,
  which was too short to count as congestion and long enough to be found slow. Each link has its own handler, so lanes probably add packets between replicas. That was not counted.
- **News overflowed a congested gateway's queue** by 38 packets, in `the_only_gateway_restarts_while_it_is_congested_and_its_replicas_come_and_go`. It does so on some seeds without lanes too. The cause was not found.
- **A stalled gateway did not drain,** on 2 of 12 sets of seeds. The first guess, that other lanes' delays were reported too weakly, did not cure it. Judging by the latest link that *is* marked as an outlier
  made the test pass: a new link has not been judged yet, and its status started the wait again. That change went out with the lanes. With one lane, none of 12 sets failed.

**The wrong guess** was that four lanes would cost about 0.3 cores at light load, and nothing at heavy load. The likely causes, which were not profiled: every lane is woken for every entry, each has thinner parcels, and a replica spaces
frames by its number of active links. The applying thread was the limit in any case, so more threads had nothing to gain.

## Not tried

- `--lanes 1` at 803e8bd4. It keeps a gateway and its link on one thread, and most of the cost at 45,000 a second is waking.
- Moving whole lanes between threads as the load changes, so that a quiet gateway uses one.
- Spacing a busy stream's frames by what its writes cost.
