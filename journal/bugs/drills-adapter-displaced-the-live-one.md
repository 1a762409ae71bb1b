# An adapter that reached a drill took the live database

A model checking the fixes to the PostgreSQL adapter suspected this from reading.

**How it showed.** Given the live database's URL, it ended the live adapter's connections and served for the drill, whose epoch then fenced the live cluster out.

**Cause.** Only the cluster's name was compared before a takeover.

**Fix.** Checkpoints record the cluster's identity, and an adapter displaces none that serves another. Binding the database to the identity for good, as the outbox is, would refuse the copies that a drill is meant to be given.

**Cost.** A live database whose adapter is stopped can still be given to a drill. An adapter that has reached no cluster within 2 s cannot compare. Having it wait was tried, but the guide lets an adapter take over with no cluster, and the test of the database's own fence rests on that.

**Test.** `an_adapter_that_reaches_a_drill_displaces_no_live_one_but_may_serve_a_copy`.
