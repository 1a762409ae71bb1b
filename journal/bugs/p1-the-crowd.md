# P1: a crowd collapsed gateways that were short of packets

**Fixed for gateways of their own. Embedded ones no longer collapse, but pass the whole check only now and then.**

## How it showed

`promises/run all --only crowd` has 2,100 streams, and 2,000 packets a second for each machine. With five gateways, service stopped for 10 s and healthy workers lost 164 jobs. With embedded gateways it stopped for 44 s.

## Cause

Several things each added packets to a queue that was already full, and the loss of any packet brought more dials.

| cause | fix |
| --- | --- |
| A held answer ran on its own timer, so each frame from a stream also cost a bare acknowledgement | The answer leaves 15 ms after the stream's frame, in the packet that acknowledges it |
| A link's frames shrank to one call each whenever the queue had gone | A congested gateway spaces them by up to 10 ms |
| A dial cost more packets than it had to | Delayed acknowledgements on new connections, and one packet for the greeting (`cork.rs`) |
| Dials could take the whole network | While handshakes wait in our own queue, a share of them is ignored (`doorman.rs`) |
| The spacing rose too slowly, and decayed during an outage | It quadruples while the queue is over 100 ms, and is kept until service resumes. Clients' welcomes are spread over it |
| A full queue was read as a silent home | That judgement allows for the spacing |
| Survivors kept a dead gateway's streams | A congested gateway passes clients to an emptier one (`rebalance.rs`) |
| A congested replica was found slow, and sent all its streams to others as congested | It no longer does |
| A window frees slowly across a full network, so calls were shed with no overload | The admission queue allows for that, by up to 0.4 s |
| Heartbeats were lost with everything else | Leases last four times as long while any gateway is congested |

[The earlier filter on dials](../decisions/ignoring-dials.md) needed a privilege. This one opens a second listener on the same port that asks for an impossible time to live, and has the kernel give that its share. That needs none.

## Runs

All are of seed 1, with debug builds, on a machine that was also compiling. The first two had no priority over that.

| gateways | code | longest gap, s | checks that failed |
| --- | --- | --: | --- |
| five | answers in step, cork, leniency | 0.30 | 5 late errors; most calls over 1 s; streams slow to leave a minority |
| five | and the doorman and rebalancing | 0.61 | 2 late errors; most calls over 1 s; a grant that nobody had claimed, from another change, since undone |
| five | as it stands | 0.15 | none |
| embedded | a doorman that allowed a queue of 100 ms | 19.4 | void: a stray SIGHUP ended a replica. It had collapsed by then, and did so again in a run that was cut short |
| embedded | 30 ms once it has begun, with no least number of dials | 1.31 | faults missed the leader, and one wipe became a kill. 1,114 searches took over 5 s |
| embedded | as it stands: 60 dials a second are always let in | 6.52 | the 5 s, one late error, most calls over 1 s, faults that missed the leader |
| embedded | 30 a second, and no hand-over for slowness in a crowd | 10.81 | the same |
| embedded | no least number while over 100 a second come | 7.41 | the same, and streams slow to leave a minority |

One more had five gateways, seed 2711, and the doorman as it is since [its own bug](slow-handshakes-shut-the-door.md). Its longest gap was 0.32 s, and no check of a promise failed, though 16 of 6,626 searches took over 5 s (5.42 at worst).
It exited with 2, because one gateway was not short enough of packets. So there are not yet three clean runs on seeds that were named beforehand. Embedded gateways were not run again after that change.

## Embedded gateways

The packets that left each replica were counted by kind, second by second. The collapse was a cycle:

| cause | fix |
| --- | --- |
| The two survivors of an outage took in the streams of the dead, at 60 dials a second or more, until each held more than it could carry | A congested embedded gateway that cannot serve ignores nearly every dial. A crowded one takes about 100 streams a second, and hardly any once it can space frames no further |
| Every stream was told of each change at once, and each welcome brought a frame of calls. The queue overflowed, the log's connection fell to 30 or 40 packets a second, commits stopped, and that was the next change | [News is paced](p2-congested-seeds.md#a-second-cause), and welcomes slow down while a queue stands |
| The fullest replica, if it led, handed over for being slow. In a bare majority the election took 3 s | A leader stays while its own gateway and most replicas' are congested, unless its disk is the slow one |
| The spacing doubled every 100 ms, though streams hear of it only with their next frame, so it always overshot | Beyond 200 ms it grows by 15%, unless the queue is over 100 ms |
| Operators', HTTP clients' and links' dials were ignored with the rest | Hosts that mostly make such connections are spared (`spared.rs`) |

These runs were of seed 1, on seven cores of a machine with a load average of 30 to 130. The recorders stalled for a second or more in each, which makes calls late.

| code | longest gap, s | longest stall, s | checks that failed |
| --- | --: | --: | --- |
| 334717c | 6.10 | 4.3 | the 5 s, the 2 s, most calls over 1 s, streams slow to leave a minority, faults that missed the leader |
| paced news, and any host that had used HTTP spared, the crowd's too | 7.09 | 1.8 | the same. A second run, to count packets, collapsed too |
| only hosts that mostly do | 7.33 | over 1.4 | the same, but for the 2 s |
| no least number of dials for a crowded gateway | at most 3.95 | over 1.1 | most calls over 1 s, faults that missed the leader |
| no hand-over, and the slower growth | 1.25 | 1.3 | the same |
| and [the shared search](dials-fill-an-outage.md) | 0.31 | 1.4 | most calls over 1 s, streams slow to leave a minority; one queue never overflowed |

The stricter doorman is only for embedded gateways. With five of their own, it kept streams in a minority too long, in one run, and `short_of_packets_and_replicas` had four new connections get no error.
With five gateways and the doorman as it stands, seed 2902 had a longest gap of 0.22 s. It had nine late errors, most calls over 1 s, and streams slow to leave a minority, but a recorder stalled for 0.41 s in a usual second, so it shows little.

## Three seeds that were named beforehand

Release builds, on 16 cores or more. The first four runs are of fbc4f05, on a machine with a load average of 34 to 80. The last is of 567b055, on a quiet one. No check of safety failed.

| gateways | seed | exit code | longest gap, s | searches over 5 s | checks that failed |
| --- | --- | --- | --- | --- | --- |
| five | 2811 | 2 | 0.11 | 0 of 6,241 | one gateway was not short enough of packets |
| five | 2812 | **3** | 0.65 | 0 of 7,601 | **healthy workers lost 58 jobs** |
| five | 2813 | **3** | 1.54 | 184 of 8,981 | **healthy workers lost 45 jobs** |
| embedded | 2811 | 2 | 2.56 | 1,120 of 10,040 | streams were slow to leave a minority; two faults missed the leader |
| five | 2812 | 0 | 1.25 | 3 of 7,277 | none |

The last was run to tell the machine's load from the system's own fault, and does not cancel the second. Its gateways still dropped up to 7,232 packets each.

In both failures, workers were expired at or just after the end of "gateways keep changing home". In that step one gateway of 2812 lost its links again and again for 17 s, which is longer than a stretched lease.
That is traced [in a file of its own](p1-links-in-a-full-queue.md), with the later runs.

## What is still open

Embedded gateways. [The arithmetic](p1-links-in-a-full-queue.md#what-is-still-open) leaves three replicas almost nothing to spare, and [the last attempts](p1-what-did-not-help.md) did not make enough room.

A dial's first packet does not say what it is for. So a host that has never called before, or that mostly opens streams, as a shard's does, can still be ignored in a storm.

## Test

In the simulator's `congestion.rs`: `congested_gateways_share_their_streams_with_an_empty_one` and `a_lease_is_stretched_while_a_gateway_is_congested_and_only_then`. The unit tests of `streams.rs` and `doorman.rs`.
The first of those was rewritten after it failed: its streams were shuffled by a storm of silences, so it did not test rebalancing. Its bound is the same, and it fails without `rebalance.rs`.
Rebalancing also moved streams back and forth on counts that included those already leaving, so it now takes more to begin than to go on.
`a_leader_that_shares_a_crowd_with_its_followers_keeps_the_lead` failed before its fix.
Only the crowd itself, in `scripts/full-size-faults`, shows the cork and the delayed acknowledgements.

## Cost

- While any gateway is congested, a dead worker's jobs wait 16 s, not 4.
- In a storm of dials a new connection can go unanswered for seconds, unless its host is spared. On an embedded gateway that is crowded and cannot serve, nearly all do, and so get no error from it.
- On a congested gateway with 100 connections or more, a new stream's greeting takes 20 ms longer.
- A leader whose link is slow stays, while its own gateway and most replicas' are congested.
- A queue of under 100 ms takes 1.3 s to bring the longest spacing, where it took 0.8 s.
- `LinkStatus` has a new optional field, and replicas' heartbeats three.

## Attack

With leases no longer stretched, `a_lease_is_stretched_while_a_gateway_is_congested_and_only_then` fails. With lock step off, so does `replies_that_are_held_leave_with_the_acknowledgement_of_the_streams_next_frame`.
Rebalancing and the cork were read, and nothing was found. The crowd was not run. [A stranger can fool the doorman.](slow-handshakes-shut-the-door.md)
The later fixes for embedded gateways had [five faults](what-congestion-excused.md).

## Review of the rewritten test

`congested_gateways_share_their_streams_with_an_empty_one` kept its bound, and demands no move at all while there are packets to spare, where it allowed three. But its empty gateway had lost its limit on packets, which was easier. That limit is back. The test passes, and fails with rebalancing switched off.

**The old set-up still fails,** with 231, 224 and 145 streams where each needs over 150. Rebalancing now begins only at 2.25 times another's streams, so it leaves such a spread alone. The new test does not cover that, and the guarantees now give the figure.

That set-up's demand was wrong, and not the system. Silences scatter streams as a shortage begins, so it asked that any spread of 1.6 to one be evened out.
The older `gateways_that_are_short_of_packets_carry_their_load_within_five_seconds` starts with the same scattering, up to 2 to one, and forbids any move after 5 s. With rebalancing from 1.5 times, the old set-up passed, and that test failed with 35 late moves.
The 5 s are a promise and even shares are not, so the threshold stays.
