# A wide fleet, on separate machines

## The question, written before the run

With 100,000 connections, the lab's own clients, shards and workers take half of a 32-core machine, and [the waits there](../../docs/known-issues/no-processor-time-to-spare.md) say as much about that as about Gavel.

With gateways on machines of their own, does the p99 stay under 400 ms in the 5 s after a leader's pause, a partition, and a gateway's loss?
First with the brief's fleet, of 600 shards that sync, 2,000 workers and 20,000 clients. Then with the 100,000 connections of `tallowbrook-wide`. And what do 0.3.0's servers do on the same machines?

The smallest cluster that can answer has 39 machines of 4 cores: five replicas, the nine gateways that the guide asks for at 22,600 connections, 24 for the load, and one that checks the history.
The same nine serve the wide fleet, for which the guide asks for 35, so this also tests that rule.

**A second question, written before adding machines.** With nine gateways, one that falls silent costs the wide fleet 1.2 s. Do the guide's 35 bring that to 400 ms, and what do so many cost the replicas? That takes 26 more, for two runs.

## The answer

**Mostly, but not when a gateway falls silent.** No run broke a promise, and no caller got an error.

- **The brief's fleet** stayed under 400 ms after every pause, partition and killed gateway. After a gateway was cut off it had 400 to 423.
- **100,000 connections on nine gateways** stayed under it after every pause and partition, and after two kills of three. A silent gateway cost 1.2 s.
- **On 35 gateways** a silent one cost 427 ms, but the pause then took 504.
- **The stalls of a minute are the one machine's.** Here no transaction waited 2.2 s, on 0.3.0 either. The versions' waits do not differ by more than runs do. The newer gateways took a fifth to a third less processor time.

## The machines

Virtual machines (AMD EPYC, not all of one generation), 1 to 2 ms apart, with 4 cores each; the 26 added gateways had 2. Their traffic crosses tunnels, which took about half a core on each, so a packet costs more than on a real network.
Over a run, hosts withheld up to 28% of a replica's cores, and 34% of a gateway's. Most lost under 5%.
The newer servers are 03b6f0de, built `--release`, **without LTO,** which 0.3.0's (f0df193d) had. Both ran under 03b6f0de's lab and SDK, with default settings and no TLS.

The commands are [the guide's](../../docs/internals/lab-comparisons.md#on-several-machines), with `--parts 24`, on `tallowbrook-failover` (shards sync) and `tallowbrook-wide` (they do not), each at 45,000 operations a second, and with:

```sh
--set duration_s=65 --set 'fault=[{at_s=5,do="pause",target="leader",for_s=8},{at_s=21,do="split",target="leader",for_s=8},
  {at_s=37,do="kill",target="gateway",for_s=8,name="killed"},{at_s=51,do="isolate",target="gateway",for_s=8,except="killed"}]'
```

The first two runs had only three faults, in 53 s. Both met the target, and I then added the fourth: a killed process resets its connections, but a lost machine says nothing.

## Every run

Waits are in ms. The first column is the order in which they ran, and the last is the most that a replica's host withheld.

| | servers | p50 / p99 until decided | p99 in the 5 s after: the leader's pause | its partition | a gateway's kill | a gateway's silence | tries refused | stolen, % |
| --: | --- | --: | --: | --: | --: | --: | --: | --: |
| | **22,600 connections, 9 gateways** | | | | | | | |
| 1 | newer | 55 / 181 | 128 | 197 | 159 | not tried | 0 | 16 |
| 5 | 0.3.0 | 63 / 237 | 138 | 146 | 179 | **416** | 374 | 27 |
| 6 | newer | 60 / 154 | 194 | 148 | 133 | **400.4** | 0 | 20 |
| 9 | 0.3.0 | 62 / 345 | 148 | 274 | 213 | **473** | 0 | 10 |
| 10 | newer | 60 / 327 | 168 | 352 | 176 | **423** | 0 | 12 |
| | **100,000 connections, 9 gateways** | | | | | | | |
| 2 | newer | 80 / 295 | 185 | 183 | 295 | not tried | 0 | 9 |
| 3 | 0.3.0 | 81 / 322 | 167 | 186 | 210 | **1,249** | 72 | 16 |
| 4 | newer | 77 / 327 | 338 | 185 | 222 | **1,215** | 217 | 26 |
| 7 | 0.3.0 | 82 / 396 | 177 | 177 | 386 | **1,226** | 47,500 | 28 |
| 8 | newer | 89 / 436 | 240 | 207 | **488** | **581** | 20 | 11 |
| | **100,000 connections, 35 gateways** | | | | | | | |
| 11 | newer | 64 / 272 | **504** | 135 | 121 | **427** | 14 | 9 |
| 12 | 0.3.0 | 74 / 492 | 283 | **633** | 358 | **450** | 41,800 | 14 |

Each run had two elections under load, one for each fault of the leader. Run 8's 581 flatters it: that gateway had just been drained as slow, and had fewer streams to lose. Its 488 includes that draining, of 12,000 streams.
Run 10's worst second, 1,408, came in its last, with no fault in force and 59% of one server's cores withheld.

## Where the time goes

Waits are **typical / 90% / 99%**, in ms. Shares of time are ranges over the machines, in the first 36 s.

| | 22,600 (run 6) | 100,000 on 9 (run 4) | 100,000 on 35 (run 11) | least |
| --- | --- | --- | --- | --: |
| a transaction, until decided | 60 / 86 / 154 | 77 / 127 / 327 | 64 / 94 / 272 | 10 |
| until applied | 73 / 103 / 171 | 101 / 151 / 355 | 87 / 121 / 321 | 11 |
| a job, until saved | 27 / 41 / 82 | 35 / 60 / 160 | 29 / 46 / 133 | 5 |
| the generator is late | 0.1 / 0.4 / 2.2 | 0.1 / 0.4 / 2.7 | 0.1 / 0.5 / 3.0 | 0 |
| **Until decided, in the 5 s after** | | | | |
| the pause | 61 / 98 / 194 | 78 / 134 / 338 | 82 / 248 / 504 | |
| the partition | 60 / 82 / 148 | 65 / 86 / 185 | 64 / 85 / 135 | |
| the kill | 64 / 88 / 133 | 81 / 121 / 222 | 65 / 85 / 121 | |
| the silence | 63 / 84 / 400 | 97 / 165 / 1,215 | 62 / 82 / 427 | |
| **% of a machine's cores: computing; in the kernel; waiting for the disk; stolen** | | | | |
| replicas | 9 to 23; 19 to 31; 3; 2 to 21 | 13 to 26; 19 to 29; 2 to 3; 1 to 27 | 17 to 31; 29 to 37; 2; 1 to 6 | |
| gateways of 4 cores | 8 to 9; 33 to 35; 0; 0 to 3 | 9 to 10; 33 to 36; 0; 1 to 7 | 5 to 6; 21 to 23; 0; 0 to 24 | |
| the load's | 10 to 14; 28 to 38; 5 to 8; 0 to 39 | 13 to 20; 29 to 36; 0; 0 to 21 | 12 to 18; 27 to 37; 0; 0 to 25 | |
| **% of a core** | | | | |
| a replica's applying thread: ran; waited for a core | 15 to 29; 5 to 11 | 23 to 41; 4 to 11 | 27 to 36; 12 to 23 | |
| a gateway's loops: ran | 31 to 35 | 37 to 45 | 17 to 24 | |
| packets at the gateways for an operation, in and out | 7 | 9 | 10 | |

The rest was idle: a sixth to two thirds of every machine. **The least** counts round trips of 1 ms and syncs of 0.6: eight and three for a transaction through gateways, and four and one for a job. So a typical wait is six to eight times the least.
No thread was full. Machines spent more on packets than on computing, and a commit that needs under 3 ms took 11 or 12. So the time probably goes in tunnels and wake-ups at each hop, which was not traced.

## Why the last were last

**After a gateway's silence, they waited to send a ping.** A gateway asks its clients to leave 0.075 ms between pings for each stream that it has. With 12,400 streams that is 930 ms, and with 2,850 it is 215.
Add 125 ms for the ping's answer, a new connection and the call itself, and that is the 1,200 and the 420 that were measured.

It lasts for seconds, and not for a moment: an idle client does not ping, so each finds out only at its own next call, and pays in full. In run 7 the p99 was still over 1,100 for what was due in the fifth second.
The guide's 3,000 connections for a gateway is therefore what sets this wait. It is not a limit of the processor: 12,400 took under half of one loop.

The interval is sized as if every stream were waiting all the time. Here a client made a call every two seconds and was answered in 80 ms, so it hardly pinged at all. Two designs would mend that, and neither was tried:

| design | what it risks |
| --- | --- |
| count only the streams that have lately been waiting | when the leader stalls, all of them begin to wait at once, under the shorter interval that they were last told. The backoff of a crowd is also a multiple of this interval |
| tell the first ping of a call from the later ones | a change to all three SDKs, which 0.3.0's would not have |

**After a kill,** it was the first tenth of a second, with a p99 of 750 to 1,000, in which the dead gateway's 11,000 connections were made again. A second later it was over, unless another gateway was being drained.

**After the leader's faults,** the next epoch reached the participants within 60 to 200 ms, and no connection had to move. With 35 gateways the replicas' four cores were two thirds busy, since each gateway sends its own small frames, and their threads waited for a core up to 28% of the time.
That is the likely cause of the 504 and the 633, for one run each. Give such replicas eight.

**A leader pays for its workers.** With 20,000 of them, one replica's applier went from 34% busy to 52% when it came to lead. The check of leases is the likely cause: it had 2% of the leader's profile with 2,000 workers.

**A gateway that has been emptied stays empty.** In run 2 one was drained as slow during the warm-up, and held 285 streams until another died. A restarted one likewise. So the spare is a real spare, and the rest carry its share.
