# One wrong clock won

**Found by** a model checking a record of requests, and a model testing keys and clocks.

**How it showed.** A leader that was 0.9 s fast started jobs and ticks 0.89 s early. After an outage of 15 s, with two of three replicas back, one that was 25 s slow held an overdue job for 23 s, and the other warned of its own clock.

**Cause.** A leader used its own clock while that was within 1 s of the median. Between two clocks, the one nearer to the log's last time won, and that time stands still in an outage.

**Fix.** The leader's clock stands in for the median only within 9 ms. Until a run has applied a fresh entry, the log's time is only known to be past: the earlier clock wins, unless it has not reached even that. With no single median, both replicas warn.

**Cost.** A peer's clock is read as of its last heartbeat, so between distant replicas the cluster's time is late by up to a one-way trip.

**What is left, and why.** A clock that is slow by less than the outage still wins. Let the log end at noon, and the two clocks read 5 and 15 s later.
That is an outage of 15 s and one slow clock, or one of 5 s and one fast clock, with the same disks and messages. Following the later would start jobs early and expire keys in the second.
Offsets that were saved before the outage would not help, since the clock goes wrong during it.

**Tests.** `so_is_a_leaders_that_is_wrong_by_under_a_second` and `after_an_outage_a_clock_from_before_it_loses_and_so_does_a_fast_one`. The rest is marked: `known_issue_of_two_clocks_one_that_is_slow_by_less_than_an_outage_wins`.
