# After a second restore, an honest shard's list stopped every replica

**Found by** a tester. A backup holds a branch that its adapter has not acknowledged, as part 3. A first restore renumbers it, and gives 3 to a new transaction, which the adapter prepares. The same backup is restored again, and the adapter lists part 3. Every replica panicked with `a number is issued once`, and again at each start, since the list is in the log.

## Cause

No list ever has a branch, so `weigh_part` ignored what the list said of a branch's number, and the branch kept it. The listed part was then adopted under the same number.

## Fix

When a listed part is adopted, a branch that still has its number gives it up. The branch takes the number that its commit had been given, and the commit gets a new one.

This is done at the adoption, and not where the list is compared, for one reason: it changes the outcome only where 0.4.0 panicked. So it needs no cluster version, and a log that has stopped 0.4.0 replays.

Our first version gave the branch two fresh numbers. That left a gap where its first commit had been, and a shard that meets a gap claims again, for ever. We saw it on reading the protocol's page, before it ran.

**Tests:** `a_stray_may_have_the_number_that_a_branch_has_in_the_backup`, at versions 7 and 8. `any_list_after_any_restores_is_taken_or_refused` mixes transactions, branches, arbitrary lists, losses, removals, verdicts and repeated restores, audits the state at each entry, and demands that all of it can be finished. It found nothing else. The simulator still runs no branches.
