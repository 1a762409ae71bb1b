# P2: one congested seed in 300 missed the 5 s

## How it showed

In the simulator, a gateway with 1,500 streams and 4,000 packets a second was restarted. Transactions then took 5 to 9 s.

## Cause

It was the only gateway. As it stopped, it told every stream to go, and each dialled the one address that it knew, found the same gateway there, and dialled again: 1,200 attempts a second.
The streams' ends were lost in the full queue, so they went on doing that to its successor.

## Fix

A gateway that knows of no other tells one stream every 10 ms, shards and workers first. The rest learn when it closes. [P1's fixes](p1-the-crowd.md) help too.

## Test

`the_only_gateway_restarts_under_a_crowd_without_filling_its_network`. Of the 2,000 seeds from 2007700000, 17 failed with P1's fixes and the SDKs' new search, and none with this as well.
Seed 2000000120 once failed in the same way on an intermediate commit, and was not traced. [Later runs](../runs/cost-of-the-fixes.md#simulator).

## A second cause

Seed 2012000146 still failed at 334717c. Its only gateway was congested, with 1,000 streams, when it was stopped, and its replicas then came and went.

A stopping gateway forgot its congestion, and any gateway told all of its streams of an outage at once. So every change of state sent 1,000 packets into a queue of 256.
TCP was still sending about 3,000 of those again, five times a second, when the successor started. That lost over 30,000 packets in its first 3.5 s, the shards' among them.

Now a congested gateway with over 200 streams tells its clients a few at a time, and of its state by then, so changes that follow each other cost one notice. A stream that sends a frame gets the news with the answer.
It goes on spacing frames while it stops, except on the streams that it has told to go.

`the_only_gateway_restarts_while_it_is_congested_and_its_replicas_come_and_go` demands that no packet is dropped. Before the fix, 11,612 were.

## A third cause

Of the 3,000 seeds from 2020000000, 2020001721 failed. Its only gateway, as it stopped, refused everything for 2 s while it waited for calls that could not finish. Its successor then had 1.5 s to take the crowd back.
The only gateway now waits 0.5 s, if it still has streams. Test: `the_only_gateway_does_not_keep_its_streams_waiting_for_a_call_that_cannot_finish`.

Since then, 500 seeds from 2021000000 and 500 from 2022000000 have passed, on nearly the final code.
Of the 6,000 from 2023000000, at 87f2244, none missed the 5 s, and the slowest return to service took 3.70 s. One, 2023002104, [failed in another way](a-backlog-outlasts-a-seed.md), as 2007701399 had at 334717c.

## Cost

A stream that was given other addresses than the lone gateway's may now move only when that closes, and then sends its calls again.
A congested gateway's last client hears of an outage 0.5 s later than before, and of its end up to 3 s after it, where that was 0.75 s. Shards and workers hear at once.
A call that the only gateway takes just before it closes has 0.5 s to finish there, and not 2 s, before it gets `outcome_unknown`.

## Attack

With the slower drain taken out, its test fails with 12,197 packets dropped. It passes with it. The 2,000 seeds were not run again.

## Attack on the paced news

- With 2 s again in place of the 0.5 s, `the_only_gateway_does_not_keep_its_streams_waiting…` fails.
- **Errors:** 300 clients of a gateway with 600 streams and the longest spacing called just after every replica lost power. The slowest error took 1.37 s (`paced_news_leaves_no_error_later_than_two_seconds`). Embedded gateways were not tried.
- **Leases:** by reading, a worker that has claimed is never paced. One that has not yet is: see [what else was found](what-congestion-excused.md).

## Review of the changed tests

- **The fixture's 1.3 s** is less strict: a queue of 30 ms used to bring the longest spacing within a second. That follows from the slower growth, which is deliberate, and so is a cost. The added case, of 150 ms within 0.6 s, is stricter than before.
- **The doorman's kernel test** keeps its bounds and its three demands, and adds a spared host. It covers only IPv4.
- **The "little slow" helper** keeps its times and its bound. It steers the shard back after the harm, which is no easier, and it gained a case that passes.
- **Resending to a machine with no power** is truer: Linux does that, from 200 ms on and doubling. But it also eased the tests, since a ping that is acknowledged just before the power goes is never sent again. So seed 1000000697 had shown [a real bug](a-silent-stream-hides-its-gateway.md), which the change only made rarer. That bug has since been fixed, and its test passes with the resending switched off too.
