# T2: fault tests that had been eased

| test | what had been eased | now |
| --- | --- | --- |
| `orphan-suffix` | Its window is sixteen times the default. | `orphan_suffix_that_fills_the_default_window` is added. It kills a leader at its limit, and demands 2,500 orphans. There are about 3,000, and no longer 7,000, since one gateway gets only half of the window. |
| the simulator's `gateways_that_are_short_of_packets…` | "Nobody moves after 5 s" was dropped when it failed. | It is back, and holds. In the first 5 s the 600 clients may move 1,200 times, and move about 800. |
| the simulator's congested seeds | The seeds that once failed tell other stories. | [Their cause](p2-congested-seeds.md) has a scenario. |
| the simulator's restores | It took another backup if the leader's clock was ahead. | See [H9](h9-restores-and-fast-clocks.md). |
| `short-of-packets` and `short-of-packets-and-replicas`, without gateways | The 2 s, the 5 s and the median were excused in both. | The first excuses nothing, and the second [only the 2 s](#not-restored). Each held in ten runs of ten, in debug builds on four cores, with medians of 360 to 481 ms against a limit of 2,000. |
| the promise check's milder faults | They failed no check. | [They do](t1-a-verdict-that-excused-a-gap.md). |

## Not restored

**Slow reads of the log, in the simulator's random runs.** With reads eight times as slow throughout, seeds 269 and 3000000415 missed the 5 s. With healing ending that, the suite's seeds passed, but seed 5548 missed it.
In 269 and 5548, segments had 512 bytes and took 64 ms to read, and the healed majority needed a replica that had fallen far behind. That is [P15](p15-a-laggard-in-the-majority.md), which is open. The third was not traced.
Every change to the core redraws the seeds, so the suite would fail now and then until P15 is fixed. To try it, set `chore` to seven times `disk` in `Profile::draw`.

**2,000 clients and 2,600 participants' connections, in `leader-stall` and `orphan-suffix`.** These runs were on e58a434, and none was at full size.
At a tenth, on the leader's own gateway, `leader-stall` met every expectation; `orphan-suffix` was cut off after 70 s on a busy machine.
At a twentieth, through three gateways whose home was the leader, neither broke a promise, but neither situation arose: there were 7 undelivered decisions, and no orphan that stayed absent.
Presumably the gateways leave the leader, and send their calls again. So these scenarios need the embedded gateway.

**The 2 s in `short-of-packets-and-replicas`, without gateways.** In each of ten runs, 15 to 18 probes got no error in time while the majority was down. The survivors [ignore their dials on purpose](p1-what-did-not-help.md#dials-that-are-ignored-in-an-outage), and the crowd collapses if they do not.
The test's name now says what it leaves out, and `known_issue_a_crowded_replica_that_cannot_serve_ignores_a_callers_dials` marks the bug.

## Review

`orphan_suffix_that_fills_the_default_window` was read by somebody else. It replaces nothing: the test with the whole burst keeps its 12,000. Its floor is five sixths of what the window holds, and its ceiling shows that the window was the limit. It is sound.

The two tests of `short-of-packets` without gateways were read by somebody else too. Both are stricter than before, and their workloads are unchanged. The first now demands a clean exit.
The second no longer excuses the 5 s or a missed expectation, and keeps its floor of 1,000 keys.
