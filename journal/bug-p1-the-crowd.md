# P1: a crowd collapsed gateways that were short of packets

**Fixed for gateways of their own. Still open for embedded ones.**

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

[The earlier filter on dials](ignoring-dials.md) needed a privilege. This one opens further listeners on the same port that ask for an impossible time to live, so the kernel drops their share. That needs none.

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

One more had five gateways, seed 2711, and the doorman as it is since [its own bug](bug-new-slow-handshakes-shut-the-door.md). Its longest gap was 0.32 s, and no check of a promise failed, though 16 of 6,626 searches took over 5 s (5.42 at worst).
It exited with 2, because one gateway was not short enough of packets. So there are not yet three clean runs on seeds that were named beforehand. Embedded gateways were not run again after that change.

## What is still open

When only a bare majority of embedded gateways is left, each holds about 700 streams. Their pings alone nearly fill its network. As service resumes, the welcomes and the calls that they bring overflow the queue,
the replicas lose each other, and every stream is told so, again and again. An operator's dials are ignored with the rest.

Next to try: keep a survivor from taking more streams than it has carried; and let operators, shards and links dial with a time to live of 255, which the deaf listeners could accept.

## Test

In the simulator's `congestion.rs`: `congested_gateways_share_their_streams_with_an_empty_one` and `a_lease_is_stretched_while_a_gateway_is_congested_and_only_then`. The unit tests of `streams.rs` and `doorman.rs`.
The first of those was rewritten after it failed: its streams were shuffled by a storm of silences, so it did not test rebalancing. Its bound is the same, and it fails without `rebalance.rs`.
Rebalancing also moved streams back and forth on counts that included those already leaving, so it now takes more to begin than to go on.
Only the crowd itself, in `scripts/full-size-faults`, shows the cork and the delayed acknowledgements.

## Cost

- While any gateway is congested, a dead worker's jobs wait 16 s, not 4.
- In a storm of dials a new connection can go unanswered for seconds, an operator's too.
- With 100 connections or more, a new stream's greeting takes 20 ms longer.
- `LinkStatus` has a new optional field, and replicas' heartbeats two.

## Attack

With leases no longer stretched, `a_lease_is_stretched_while_a_gateway_is_congested_and_only_then` fails. With lock step off, so does `replies_that_are_held_leave_with_the_acknowledgement_of_the_streams_next_frame`.
Rebalancing and the cork were read, and nothing was found. The crowd was not run. [A stranger can fool the doorman.](bug-new-slow-handshakes-shut-the-door.md)

## Review of the rewritten test

`congested_gateways_share_their_streams_with_an_empty_one` kept its bound, and demands no move at all while there are packets to spare, where it allowed three. But its empty gateway had lost its limit on packets, which was easier. That limit is back. The test passes, and fails with rebalancing switched off.

**The old set-up still fails,** with 231, 224 and 145 streams where each needs over 150. Rebalancing now begins only at 2.25 times another's streams, so it leaves such a spread alone. The new test does not cover that, and the guarantees now give the figure.
