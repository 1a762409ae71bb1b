# The end of an outage moved streams

## How it showed

[`tallowbrook-outage`](three-workloads-miss-their-limits.md) made 893 connections again at full size, all within 3 s of the replicas' return. At 8% of that size, on three cores, it made 89, and the SDK was made to say why.

## Cause

Every call that was held arrives at once as an outage ends, and each gateway then answers late now and then.
All 89 had been silent for the 0.25 s, and moved to a gateway that was no better off. 73 were shards and workers. Gateways welcome no newcomers for the first 0.75 s, but the backlog lasts for longer.

By reading: an SDK allowed for its own pause only on a stream that was serving, so one that was paused in an outage could close a stream whose answer was waiting.

## Fix

After an outage, for as long again and up to 10 s, a stream is silent only when it would be in the outage: after 1.9 s. An SDK allows for its own pause before that too.

## Test

`a_gateway_that_is_late_just_after_an_outage_keeps_its_streams` in the simulator; `a_late_answer_moves_nothing_while_an_outages_backlog_clears` and `its_own_pause_in_an_outage_does_not_close_its_stream` in the planner. They fail without the fix.
The conformance suite has `test_it_bears_a_longer_silence_just_after_an_outage`.

At full size, one run then made no connection again, on a machine that was half busy. At 8%, on three busy cores, five runs of six made none. The other made 708, while its load generator ran 2 s late. Its logs were not kept, so the cause is not known.

## The late error

At full size the slowest took 2.04 s on a busy machine and 1.81 s on an idle one, where it had taken 2.57 s. It is timed in the load generator, each of whose processes releases about 30,000 held calls at once, and ran 1.2 and 0.4 s late.
At 8%, with two such processes, it was 1.5 to 2.6 s in five runs, and the generator 1.2 to 3.6 s late. With eight it was 1.4 s, and 0.2 s late, in one run.
The gateway's part is up to 0.9 s in its queue, and the spacing of frames each way, which reached 0.46 s there.

## Cost

A gateway that freezes in that time is left after 1.9 s, and not 0.25 s. A worker then claims again within 3.6 s of its lease of 4, and a caller is served within 4.15 s.

## Attack

Read. The longer silence never passes the moment at which calls are given up, so no error is later. But it takes no account of the lease. With a `--worker-lease` of 2 s, a gateway that freezes just after an outage now costs its workers their jobs.
Such a lease was already too short for a gateway that is cut off. That has [since been fixed](a-short-lease-and-a-silent-gateway.md).
