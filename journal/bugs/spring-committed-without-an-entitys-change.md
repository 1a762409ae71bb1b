# Spring committed without an entity's change, or with a wrong one

A tester found the first five on real processes. The last two were known from a review, and had not been run.
All have one fault behind them: the glue borrowed objects that outlive a try, and found them again by the thread.

| how it showed | cause | fix |
| --- | --- | --- |
| After a lock timeout, `run` in a web request committed the sale without the stock's change | the rollback detached the entity that the work had captured | no repeat if a session from before held entities, or references, which a tester found that the first fix had missed. The conflict is thrown |
| A lazy load within `REQUIRES_NEW` found no lines, and the outer transaction committed a total of 0 | a connection's handle went by the thread's transaction of that moment | a handle belongs to the transaction that first uses it, and to its thread |
| An extended `EntityManager`'s change was never written | Spring commits it after the decision, and the handle swallowed that commit | the commit fails. A `commit()` is passed on whenever anything could be pending |
| A `BEFORE_COMMIT` listener's change to another unit was dropped | the check came before the listeners | `OtherUnits` checks just before Spring closes the sessions, and again before the decision |
| In the flush mode `MANUAL`, nothing was flushed | Spring's own manager switches to `AUTO`, and ours did not | it does |
| Without Hibernate, no JPA provider was flushed | the glue was not loaded at all | a unit on a shard is refused before any work, and any other that is used fails the commit |
| After an unknown outcome, the second-level cache kept the old row | Hibernate was told of a rollback, and a reader cached the row before the adapters committed | `StaleCaches` empties the caches until the outcome is known, and once more |

Tying a handle to its transaction also gives a web request's own connection back as the transaction begins. Ten requests on a pool of ten had taken 30.4 s, and six had failed. They now take 0.4 s.

Another tester found that a `readOnly` transaction's write was taken and then rolled back in silence, by drivers for which `setReadOnly` is a hint. The server is now told too, for one more round trip.

Taking an extended manager into the commit was considered. Spring would still commit it afterwards, so its transaction would have to be begun again for that, and it was not tried.

Tests: `test_with_spring` in `test_java_tries.py`, and `JpaUnitsTest`. No other provider was run: that test has a stand-in.

## Cost

- Set-ups that lost work in silence now fail, and so does an extended manager that only reads in a transaction that writes.
- `run` in a web request throws conflicts that it used to repeat.
- After an unknown outcome the caches are cold. They can still be stale between the adapters' commit and the next eviction, and in other processes.
