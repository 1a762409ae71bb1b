# Keeping traffic within zones

## The problem

A group over three regions already survived the loss of one, but nothing knew where it was. An earlier trial of 0.1.0, with regions 30, 60 and 80 ms apart, on a busy machine, showed the cost.
The median to decided was 94, 159 or 343 ms, by where the leader happened to be, against a floor of 60. A gateway shunned its only near replica because that led. Streams that had left a gateway never came back.

The goals were a median within 1.25 times the floor, and a lost zone that costs 1 s at the peak, with no error and no job taken from a healthy worker.

## The hops

A transaction is two rounds: a submission, and the votes. Each goes from a caller or a shard to its gateway, to the home, to the leader, to the nearest majority, and back the same way.
Only the step to the majority must leave a zone. Each of the other three needed a choice to be made by place.

| choice | options | chosen, and why |
| --- | --- | --- |
| the gateway | (a) each SDK tries near addresses first; (b) the SDK names its zone, and gateways send it there by `GoAway`; (c) a new notice, for one attempt at one address | (b). No planner changed. With (a), a caller whose zone is dark would give each dead gateway its head start of 250 ms, just when time matters (reasoned, not measured). (c) would spare a stream that cannot reach its zone from moving every 10 s, but is a new state in three planners |
| the home | by label, or by measurement | both. At 2 ms no measurement tells zones apart, so the label breaks the tie, after every sign of slowness. At 30 ms the round trip decides, with or without labels |
| the leader | a list in the log, or a flag on each replica | a flag. Each replica states only its own rank, so lists that differ still give one order, and the leadership cannot go round. The price is a rolling restart to change it |

Three places mistook distance for something else:

- The follower policy outranked any distance, a far home was remembered as slow, and its round trip counted towards failure (32a6d3bd). Two scenarios failed before that commit, and pass with it.
- A link had two frames in flight, which at 80 ms is 6 MiB a second and a wait of a quarter of the round trip (5b05d85c; by arithmetic). Frames that cannot have been acknowledged yet now hold no other up.
- The gateways' window covered 100 ms of saving, however long a commit took (9f7723e9). Neither this nor the last has been timed by itself.

## Figures

In the simulator, at 1,000 transactions a second, four seeds each (`under_load_no_window_or_batch_adds_a_hop`). Its messages take 0.3 ms and its disk operations 0.5.

| round trips, ms | callers and shards | the network needs, ms | median to decided, ms | times two round trips to the majority |
| --- | --- | --: | --: | --: |
| 30, 60 and 80 | beside the leader | 60 | 71 | 1.18 |
| all 80 | beside the leader | 160 | 173 | 1.08 |
| all 80 | beside a leader that is alone in its zone | 160 | 172 | 1.08 |
| 30, 60 and 80 | 30 ms from the leader | 120 | 131 | 2.18 |

**No quiet machine has run either workload, and none at full size.** `scripts/benchmark zone regions` does. These runs were of a development build, on eight cores of a machine whose load average was 40 to 140:

| run | seen |
| --- | --- |
| `zone-loss` at a tenth, with the zone lost for 8 s | No promise broken, no error, no job moved. The p99 after the fault was 869 ms, and 515 before it. The leadership came back 4 s after the zone, and the streams from 12 to 16 s after. **It failed its limit on the worst second,** with 2,088 ms, 8 s after the return. Neither the leadership nor the streams were moving then, and the cause was not found |
| `three-regions` at a tenth, before those three commits, and at a twentieth, after them | Medians of 178 and 174 ms, **so both missed the 75.** A run with no zones at a fiftieth of the peak took 106 ms there, so they say little |

The cost of a lasting witness has not been measured either. `scripts/benchmark D --set cluster.lasting_witness=true` gives an upper bound, since the lab's second device is a loop device on the first.

## Not built: followers that learn of a commit from each other

Callers outside the leader's zone miss the goal, as the last row of the first table shows. Two followers in one zone and the leader are a majority, so they could know of a commit a round trip before the leader tells them.
But each follower would then have to apply the rules for old disks, generations and rosters that decide whose acknowledgement counts. That is a change to safety, for the sake of speed.

## Delay in the lab

Many kernels lack `netem`. A TCP proxy would hide the delay from TCP itself, and so from handshakes and windows. A namespace for each zone would have changed how every process is started and cut off.
So each zone has a block of loopback addresses in the run's one namespace, and a routing rule passes packets between blocks through a TUN device. The firewall's rules did not change.
