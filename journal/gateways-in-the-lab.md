# What the lab found when it first ran gateways

All runs were on one 32-core machine that other work kept over 90% busy. Each figure is from one run, so take them as directions.

## An outage moved connections

`tallowbrook-outage` at a fiftieth of its size, with three gateways, counted 19 to 29 reconnects where there should be none.

1. **Gateways noticed the outage's start and end up to 240 ms apart.** Streams that looked around just then found one that seemed better. Now a gateway waits 0.75 s before it tells its own
   streams of an outage, and as long before it welcomes new ones afterwards. Asking the SDKs for a second opinion would have done too, but in three languages. That left 13.
2. **Those 13 came in the second when the unavailable streams sent their first pings.** A late answer counts as silence, and a silent stream moved even to another unavailable gateway. Now an unavailable stream is never silent.
3. **Still open:** as service returns, every held call is sent at once, and 122 to 251 streams moved. With the run at a raised priority and its data in memory, none did. So we take it that a starved gateway missed the 125 ms for a ping.

## A gateway that is short of packets collapses

`short-of-packets` would send about 7,600 packets a second through each of its three gateways, and each may carry 4,500. A gateway's links wait and are lost in the same queue as its streams.
Once a call takes 125 ms its client also pings, and then looks for another gateway, so lateness makes more packets. Nothing makes fewer, since the pace is gone.

| gateways | `decided_ms.p50` (the limit is 2,000) |
| --- | --- |
| 3, as recommended for its connections | 45,743 or never: 4 to 12 transactions a second |
| 4 | never |
| 5, which carry as much as the five replicas did | 20,886, and 2,346 at a raised priority |
| 6 | 881 |
| 5, and pings put off by eight round trips, at a raised priority | 1,133, with 4 reconnects |
| 3, likewise | never: 226 transactions a second |

Putting pings off helps, but does not save three gateways, and would make a paused one slower to notice. It was not adopted. The workloads are unchanged, and fail.
Either the sizing rule must count packets, about ten for each operation, or streams need flow control again.
