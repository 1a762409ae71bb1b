# What the lab found when it first ran gateways

All runs were on one 32-core machine that other work kept over 90% busy. Each figure is from one run, so take them as directions.

## An outage moved connections

`tallowbrook-outage` at a fiftieth of its size, with three gateways, counted 19 to 29 reconnects where there should be none.

1. **Gateways noticed the outage's start and end up to 240 ms apart.** Streams that looked around just then found one that seemed better. Now a gateway waits 0.75 s before it tells its own
   streams of an outage, and as long before it welcomes new ones afterwards. Asking the SDKs for a second opinion would have done too, but in three languages. That left 13.
2. **Those 13 came in the second when the unavailable streams sent their first pings.** A late answer counts as silence, and a silent stream moved even to another unavailable gateway. Now an unavailable stream is never silent.
3. **As service returns,** every held call is sent at once, and 122 to 251 streams moved. With the run at a raised priority and its data in memory, none did. So we take it that a starved gateway missed the 125 ms for a ping.
   That was half of it. In two more runs all 14 moves came within 0.5 s of the return, when no gateway welcomes anybody: a silent stream took any greeting, even "only just come back".
   Now it does not leave for a gateway that says `recovering`, and a gateway says that in preference to "cannot reach any replica". Refusing every unavailable greeting is simpler, but a call at a paused gateway
   would then wait over 2 s for its error in any outage. It still does if all the others are recovering.
   With the old and the new code side by side on the same two cores, three times, reconnects fell from 64, 170 and 270 to 41, 34 and 0. All that remain came over 2 s after the return,
   so a machine as starved as that still moves streams. Many of the old code's came that late too, so not all of the fall is the fix's.

A connection with one fixed address also dialled it throughout an outage, because passing an address over only put it last. Now it waits, if that address is listed once among others.
Replicas no longer remove repeats from the list of gateways, or a balancer's address would look like one gateway's own, and nobody behind it would leave a gateway that was cut off.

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

Putting pings off helps, but does not save three gateways, and would make a paused one slower to notice. It was not adopted.

**The sizing rule now counts packets.** Our guess of ten for each operation was too low. These are the kernel's counts at the gateways in `short-of-packets-and-replicas`, at 2,250 operations a second:

| gateways | packets a second | `decided_ms.p50` |
| --- | --- | --- |
| 6, with no limit | 37,000 to 41,000 in all before the fault; 64,000 in the outage's first full second, and 33,000 later in it | 28 |
| 6 | each at its 4,500, and dropping, before the fault; up to 17,000 dropped a second in it | 1,726, and 42 errors came late |
| 8 | not counted | 906 |
| 11 | 2,700 to 4,100 each before the fault; all full for one second of it | 69 |

So six failed because they were full already, and an outage's retries add over half as much again. The rule allows 20 packets for each operation, and a spare, which makes eleven.
Their links then fill the replicas' 4,500, but drop nothing, since frames grow instead. An overloaded gateway still collapses: that would take flow control on streams.

## No acknowledged work was lost in a collapse

Collapsed runs sometimes broke `acknowledged_work_survives`. Five runs with three gateways (three with a shortened drain) gave 3 such keys, and 123 that broke `only_committed_work_is_delivered`. We read the histories of all 124 keys that a final read missed and somebody saw.
Each submission had ended in `outcome_unknown`, so none was acknowledged. Nobody had seen any of them before a read that missed it was sent. A copy of the call was still on its way when the drain ran out.
In the three, it was saved while the five final reads were in flight together, and the checker took one read's answer for an acknowledgement that another contradicted.
The checker now compares the times, and calls this a breach of `work_finishes`. Such a run still fails.
