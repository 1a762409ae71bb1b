# Five replicas on separate machines

## The question, written before the run

On one 32-core machine, five replicas and their load share cores that are worth about 19, and one disk. There, 300,000 operations a second [did not last a minute](failover-and-capacity-against-0-1-0.md).
One machine cannot tell whether that limit is Gavel's or the sharing's.

How far do five 8-core replicas go when they share no disk or core with each other or with the load, and what stops them?
The aim is 300,000 a second, with shards that sync, at a p99 within twice that of 1% of the load, and the same with two replicas down.

The smallest cluster that can answer has the five, six 8-core machines for the load, whose 600 shards must sync, and one that checks the history.
