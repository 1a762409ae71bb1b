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
