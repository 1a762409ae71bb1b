# Removals are checked outside the log

Found in c84d6e52 by a model testing the core, by reading, and then shown on the release binary.

**How it shows.** One replica of five is dead, and three `gavel cluster remove` run at once, for three of the others. None is refused, in 4 runs of 4, with syncs of 50 or 300 ms to make them overlap.
Two finish. The third exits with 7, and its replica stays `leaving`, and says that it is shutting down, although the majority needs it. The order cannot be taken back. Nothing is lost, and writes go on while it runs.
**The control** makes them one after another, and the third is refused.

**The promise.** A removal "is refused if it would leave no majority running" (docs/operating/runbooks/README.md).

**The cause.** `remove_replica` checks the applied wishes, and then logs an order with no condition (`crates/server/src/api/members.rs:68`). The state asks only that one voter stays, dead or alive (`crates/state/src/orders.rs:156`).

**The fix.** From cluster version 6 the order, `RemoveIfSpare`, names the voters that were seen down, and the state checks it as it applies it.
A replica also takes removals one at a time, and catches up before each. That covers version 5 as long as they go to one replica, and the command line sends them to the leader. Removals through different replicas can still overlap there.
It costs each removal one more entry. A repeat for a replica that is leaving already is no longer refused.

Tests: `removals_at_once_leave_no_majority`, `removals_through_several_replicas_leave_no_majority`, and `a_removal_counts_those_that_were_logged_before_it` for the state.
