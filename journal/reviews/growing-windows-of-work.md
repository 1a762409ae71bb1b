# An attack on the growing windows of work

The subject is [the fix for starved shards](../bugs/busy-replicas-starved-their-shards.md), 266947d7. The machine was at a load of 130 to 200, so nothing was timed.
Both finds came from reading what a gateway does with the work, and were reproduced with a real handler and applier, but not on a cluster.

## What broke

**Sixteen pages did not fit in a stream's own room.** A gateway keeps 2 MiB for each stream, so that those who read nothing cannot end the streams of those who do. One page and one item always fitted.
The new window counted pages, whatever they held. A worker that read quickly had 9 MiB of the largest payloads unread, and the bound was 20. Jobs with no payload and the longest keys reached 3.8 MB.
The rest is borrowed from 256 MiB that all streams share, and a stream that cannot borrow is ended. So about twenty paused workers, or any client that reads nothing, could have cut off healthy shards and workers. Socket buffers also make a slow reader look quick at first.

| option | |
| --- | --- |
| the gateway never ends a stream for its work | 0.3.0's gateways would stay exposed, and paused workers would still take the clients' room |
| begin no page once about 700 KiB are unread | leaves room for the largest item without looking at it, but is less than two steps apply |
| **look at each item, and send it only if it fits in 1.75 MiB** | kept. It counts keys and messages as a gateway does. The largest payloads go one at a time, as in 0.3.0, and sixteen pages of ordinary deliveries still about fit |

**A distant gateway grew its link's window without reading.** A ping counts as having read all the work before it. That is true within two frames on a near link, but a distant gateway pings every 2 ms for a whole round trip.
Each ping then raised the window by half. Jobs of 256 KiB left 2, 2, 3, 5, 7, 11 and then 16 for each ping, which is 2 GB a second. Answers would wait behind that, and a link with 128 MiB unread is closed.
The window is there to make up for pings that a long step hides. So it is now at most 512 KiB for each 2 ms between the pings that the applier hears of, which is the rate that 0.3.0 allowed.
Counting pages that were read would be true evidence, but thousands of workers that have just attached take long to fill their first.

**A link's window never aged while it was idle.** After a second's silence it sent ten such jobs at once, and now sends two.

Each has a test in `crates/core/src/handler/tests.rs` that failed first. **The gain in an overload was not measured again with these bounds.** The test of work leaving as fast as it is saved passes unchanged.

## What held

- **No wake-up is lost for a participant.** Its window only shrinks with time, so one that was skipped is still waiting when word of a page comes. 0.3.0's gateways send that word for every page. With the new bounds, 120 jobs of 5 bytes to 1 MB each ran once, through 0.3.0's gateway and worker at cluster version 6.
- **The readers' clock** never runs backwards, since no more is left out than has passed. While steps are long it does stretch the 25 ms, by a step's length over 5 ms.
- **The shorter step** always applies one entry, and ends with the first flush that sends everything. It now has a test, which fails without it.
- **The two changed tests** follow the new rule, and assert as exactly as before. One had been given slow pings, which is why nothing saw the second find.

## Left as it is

- A slow reader has three pages on their way, and not one, since the page that it has just read counts. Answers on its own stream wait behind 768 KiB of small items. Its heartbeats go the other way. Asking for two pages in 50 ms would keep a distant shard at one page for each round trip.
- Open transactions that rose to 838 in the dropped scenario are one second of its 808 a second. Votes and acknowledgements wait in the same log as new work, which would explain that without any starving. This was not shown.

# A second reading of tests that failed by chance

The changes are those to existing tests from 03b6f0de to the commit that adds this file. Four had become less strict, and were mended:

| test | what it had lost | now |
| --- | --- | --- |
| `an_amnesiac_makes_no_majority` | its gateway could say for a minute that it reaches no replica | one second |
| `without_a_majority_errors_come_in_time…` | `/readyz` could repeat an old reason for a minute | one second, which is the link's timeout |
| the shelf's `fill` | a new job could be called a duplicate | only if the SDK or the gateway has sent it twice |
| `a_negative_quantity_reserves_nothing` | its half for the example, whose function is gone | the example's run orders -1 candles, and must be refused |

Two commands, in `each_intervention_names_its_token…` and `a_removed_replicas_key_fetches_nothing…`, now retry for 20 s. That is looser, but not about their subjects, and `cluster_status_shows_who_leads…` still runs commands with their defaults beside a paused replica. `promtool`'s longer limit times nothing of Gavel's.

`replicas_together_refuse_a_crowd…` now lets a newcomer that names the cluster get in, and tries another. It still fails if none is ever refused, but would miss a limit that holds only some of the time. The limit does lift while a replica seems slow, and the test cannot see that at the same moment, so it was left.

The rest are as strict or stricter. `state_after` sleeps at least as long as the calls that it replaces, and where it expects `waiting`, the lists of starts and endings rule out a start in between.
