# 20,000 fresh seeds before 0.2.0

The code of 86a660f7 ran 2,500 seeds of each family, from 900,000,000 above 0, 1, 2, 3, 6, 7, 8 and 9 billion. **Four failed.** None lost work or ran any twice.

| seed | what failed | what became of it |
| --- | --- | --- |
| 6900000471 | a repeated take was told that there was no job, when its attempt had ended later in the same entry. It should have been `attempt_superseded` | fixed: the take is logged again, and refused. The seed is among those that once failed |
| 2900001382, 2900002461 | open transactions took over 5 s with a bare majority | [a known issue](../bugs/an-idle-crowd-kept-shards-from-a-new-gateway.md). [Patience with homes](../decisions/patience-with-homes.md) is new, and is the first suspect, but was not tested |
| 7900000591 | the horizon was 1.055 s behind, with a retention of 1.5 s and every clock 3 s fast | [since fixed](../bugs/a-first-timed-key-moves-the-horizon.md). By reading, the first timed key moves the horizon at once, by as much as its client's clock is fast |

Four of the lab's tests on real processes missed their times meanwhile, at a load average of up to 500, with their own generators 1.5 to 7.4 s late:
`an_outage_causes_no_reconnects`, `a_rolling_restart_gives_no_caller_an_error`, `a_shortage_of_packets_breaks_no_promise_without_gateways` and `short_of_packets_and_replicas`. They were not changed.
