# Failover, millisecond by millisecond

**The worst `p99_next_5s` of `tallowbrook-failover` was 129 ms, against an aim of 100.** On shared connections it was 35. `tenfold-failover` missed its 400 ms by far. No run broke a promise.

## Method

Two sittings on a 32-core virtual machine (AMD EPYC) that ran nothing else. **Every figure is from one shortened run:** faults lasted 5 s and came 7 or 8 s apart, where the workloads have 8 and 16. None was alternated with 0.1.0.
`experiments/faults.py`, in the two commits called "Keep an experiment in the history: Trace ...", cuts a workload down and reads the timeline from the logs. Shards did not sync. No run is left out.

| code | what it has |
| --- | --- |
| *before* | 190af065 |
| *first* | that, with the [order of succession](../decisions/succession.md) and the first form of the [outlier detector](../decisions/one-outlier-detector.md) |
| *last* | 35e4083d: all of both, and the [shorter timeout](../decisions/a-shorter-timeout-under-load.md). It also has the servers' new event loops, which halved the fault-free wait. So its gain is not the failover's alone |

## `tallowbrook-failover`

Times are ms from when the lab began the fault. *Resumed* is when the replicas applied the second entry of the new epoch, which is the first that can carry work.

| code | fault | leader given up | election won | opening entry committed | resumed | p99 of the first 100 ms | `p99_next_5s` |
| --- | --- | --: | --: | --: | --: | --: | --: |
| before; the run's p50/p99 72/383 | kill | 27 | 34 | 35 | 47 to 51 | 156 | 205 |
| | pause | 80 | 86 | 88 | 108 to 132 | 205 | 459 |
| | deafen | 90 | 96 | 97 | 114 to 128 | 272 | 219 |
| first; 48/256 | kill | 11 | 13 | 14 | 17 to 22 | 287 | 278 |
| | pause | 80 | 83 | 84 | 98 to 104 | 158 | 173 |
| | deafen | 94 | 96 | 98 | 110 to 114 | 205 | 181 |
| last; 27/102 | kill | 8 | 9 | 11 | 14 to 15 | 50 | 45 |
| | pause | 50 | 53 | 54 | 65 to 102 | 198 | 127 |
| | isolate | 93 | 95 | 96 | 98 to 99 | 127 | 86 |
| | split | 61 | 64 | 65 | 70 to 72 | 132 | 120 |
| | deafen | 70 | 72 | 73 | 77 to 78 | 174 | 129 |
| last, with 220 connections and four gateways; 10/22 | kill | 4 | 6 | 7 | 10 | 20 | 16 |
| | pause | 51 | 52 | 53 | 57 to 61 | 74 | 31 |
| | deafen | 57 | 59 | 60 | 62 to 64 | 77 | 35 |

The cores waited for the host for 61, 6, 16 and 1 s in those four runs. The firewall's faults include the time that `nft` took.

**The floor.** A hundredth of 5 s is 50 ms of arrivals. If nothing commits for G ms, and a request then takes L, the p99 is about G - 50 + L. With a timeout of 50 ms, two syncs for the election and L of 14 to 22, that is 20 to 30 ms.
Shared connections are there. With 22,600, the first 100 ms wait 130 to 200, since every answer wakes another process on a machine that is nearly full. Tenths of a second with no fault in them also had p99s of 40 to 180.
So what is left is the ordinary wait and the backlog's drain, and not consensus.

## `tenfold-failover`

| code | kill | pause | isolate | split | deafen | refusals |
| --- | --: | --: | --: | --: | --: | --: |
| first: `p99_next_5s` | 121 | 1,305 | not run | 446 | 7,147 | 1,803,174 |
| first: the first 100 ms | 106 | 355 | | 743 | 8,460 | |
| last: `p99_next_5s` | 1,227 | 3,177 | 240 | 1,245 | 2,909 | 1,250,427 |
| last: the first 100 ms | 66 | 357 | 487 | 131 | 285 | |

Elections were as quick as above, and with the last code waits were back under 80 ms within 0.6 s. **The seconds come from an overload that begins 1 to 1.8 s after the fault,** with shedding and retries.
Our guess, which was not checked: this workload has only embedded gateways, and streams never go back to a replica that returns. So three or four gateways carry 225,000 a second, unevenly, and one has too much.
A gateway passes streams on only when it is short of packets. The next thing to try is that it also does while its admission queue stands. The old leader served again 0.5 to 2.2 s after each fault ended.

## The others

| workload | code | result |
| --- | --- | --- |
| `laggard-in-majority`, at nearly its full length | before | nothing was saved for 635 ms, against a limit of 5,000. It was 9 to 12 s in 0.1.0, on a busier machine. The gain is the archive's: the snapshot took 200 ms to fetch |
| `lossy-leader` | first | replaced after 1,267 ms; ratio 0.95, but to a p99 of 227 before; slowest error 1,912 |
| | last | **passed.** Replaced after 71 ms, by the timeout; ratio 0.6, to 88; slowest error 1,321; no refusal |
| `slow-link` | first | void: the p99 was 688 before any fault |
| | last | **missed:** 2.34 beside the follower and 2.02 beside the leader, to 64. The leader was replaced in 119 ms, by the timeout, and each later second's p99 was 69 to 144. Beside the follower, gateways changed home ten times, until 7.2 s in |
| `tallowbrook-outage` | last | **missed:** one error took 2,059 ms, with the generator 675 ms late. No reconnects |
| `retry-storm`, with a laggard of only 3 s | last | **missed:** 2,262 ms against an aim of 500. The election took 7 ms once the others ran, but one replica took 0.8 s more to resume, and a probe had no answer in 3 s |
