# Five replicas on separate machines

## The question, written before the run

On one 32-core machine, five replicas and their load share cores that are worth about 19, and one disk. There, 300,000 operations a second [did not last a minute](failover-and-capacity-against-0-1-0.md).
One machine cannot tell whether that limit is Gavel's or the sharing's.

How far do five 8-core replicas go when they share no disk or core with each other or with the load, and what stops them?
The aim is 300,000 a second, with shards that sync, at a p99 within twice that of 1% of the load, and the same with two replicas down.

The smallest cluster that can answer has the five, six 8-core machines for the load, whose 600 shards must sync, and one that checks the history.

## The first runs, at 1a85561c

Twelve virtual machines with 8 cores each (AMD EPYC), at least 1 ms apart, whose traffic crosses tunnels that use their own cores. They were noisy: the hypervisor withheld up to 2.5 cores from a replica, and 3.9 from a machine of the load.
Each row is one run of `tallowbrook-tenfold` through `gavel-lab share` and `merge`. Every history was checked, and none broke a promise. Waits are in ms, to the decision.

| offered | seconds | shards | carried | p50 / p99 | refusals | replicas whose gateways had work |
| --: | --: | --- | --: | --: | --: | --: |
| 3,000 | 15 | 600, syncing | 2,998 | 22 / 67 | 0 | 5 |
| 150,000 | 20 | 600, syncing | 150,200 | 43 / 161 | 0 | 5 |
| 300,000 | 30 | 600, syncing | 284,900 | 230 / 17,079 | 7.6 million, and one election | 4 |
| 300,000 | 30 | 48, syncing | 243,800 | 166 / 27,527 | 7.0 million | not seen |
| 3,000 | 15 | 600, not syncing | 2,997 | 13 / 31 | 0 | 5 |
| 300,000 | 30 | 600, not syncing | 244,600 | 98 / 36,392 | 6.0 million | 3 |
| 300,000 | 15 | 600, not syncing | 296,500 | 74 / 595 | 236,000 | 4 |
| 400,000 | 20 | 600, not syncing | 340,400 | 126 / 26,195 | 3.0 million | 5 |

I had expected the apply thread to fill, as on one machine. It was 44% to 78% busy. What was short:

- **A gateway's window.** More was carried of 400,000 than of 300,000, which no shared limit explains. The rate followed the number of gateways that had streams.
  A replica that is once found slow sends its streams away, and nothing brought any back: they moved only from a gateway that was short of packets.
  In one sample, one gateway had 3,136 calls queued behind a full window, while another had 23 in hand.
- **The leader's link.** It sent 455 MB/s at 296,000 a second, of about 530 that these machines carry.
- **The shards' disks,** each shared by a hundred shards, were up to 100% busy from 150,000 a second.

A gateway that sheds calls now passes clients to the one with fewest streams. I also considered evening the streams out whenever a gateway is busy.
That would put streams on the leader, where a failover moves them, would fight the steering between zones, and would keep refilling a replica that is slow only when loaded. Waiting for the shedding costs half a second of queueing, and moves nothing while all is well.

## The second question, written before those runs

Streams are now shared out, and [overloads end](../decisions/overloads-that-end.md). Do the same twelve machines now carry 300,000 a second, also with two replicas down? What did 0.1.0 carry on them?

## The second runs, at 92807d5b

These were twelve other machines of the same size, and slower: at least 2 ms apart, with 0.7 to 2.9 cores withheld from every replica. So they compare only with each other.
Every history was checked, and none broke a promise. One run of 0.1.0 was stopped unfinished, to make room for the comparison below.

| offered | seconds | shards | carried | p50 / p99 | elections |
| --: | --: | --- | --: | --: | --: |
| 3,000 | 10 | syncing | 3,017 | 32 / 85 | 0 |
| 150,000 | 30 | syncing | 139,200 | 162 / 24,092 | 0 |
| 300,000 | 60 | syncing | 204,900 | 19,617 / 73,054 | **4** |
| 300,000, with two followers killed | 30 | syncing | 173,100 | 21,839 / 48,947 | 2 |
| 400,000 | 15 | not syncing | 186,200 | 17,406 / 34,566 | 1 |
| 400,000, on 0.1.0 | 5 | not syncing | 87,300 | 15,511 / 28,762 | 0 |

186,200 is little over half of the first runs' 340,400. I suspected the new throttle, which lets the slowest replica set the pace. That was wrong. Taking turns for 10 s each at 400,000, under the same lab:

| servers | carried | elections |
| --- | --- | --- |
| 1a85561c | 159,300; 182,700; 150,300 | 1, 0, 1 |
| 92807d5b | 153,900; 210,200; 193,000 | 1, 0, 0 |

## The answer

**The aim is missed.** The better machines carried 285,000 a second with shards that sync, and 340,000 without, both with waits of seconds. The worse ones did not keep up with 150,000.
What stops a group there is cores that the host withholds, and then the leader's link. The machines differed by more than the two versions did, and the sharing of streams was not timed by itself:
only the simulator shows its gain, from 15,570 refusals to none. An overload on such machines also causes needless elections.
