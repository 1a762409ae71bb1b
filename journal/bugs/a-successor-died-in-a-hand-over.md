# A successor died in a hand-over, on slow disks

**Found by** a model attacking [the quicker elections](an-election-waited-for-the-writes-in-hand.md), on real processes. It is open.

**How it shows.** Every sync of five replicas takes 0.95 s. The leader gets SIGTERM, and its successor dies just then. The next write is saved 5.4 to 6.4 s later, in three runs of three, and as late before that change.
If the successor dies 0.3 s later, it is 4.3 to 6.0 s, with about 70 errors. **Those errors are new:** before the change it took 5.5 s, with none. With syncs of 0.6 s there are none.

**Cause.** In the first case, `check_fitness` waits out the hand-over although the successor has hung up. The second was not traced; the successor has stood by then, so there are two elections.

**Not tried.** It came too late for a change to elections to be tested. Ending the hand-over once the successor has failed should cure the first case.
The change stays, since the bug that it mended took one fault, and this takes two.

**Test.** `known_issue_a_leader_on_slow_disks_waits_for_a_successor_that_has_died`. None shows the second case.
