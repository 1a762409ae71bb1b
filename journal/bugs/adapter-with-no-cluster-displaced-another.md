# An adapter that reached no cluster displaced the live one

Left open by [two](an-adapter-for-another-cluster-ended-the-sound-one.md) [fixes](drills-adapter-displaced-the-live-one.md).

**How it showed.** An adapter was given a live database and the endpoints of a cluster that was down. After 2 s it took the database, and the live adapter exited.

**Cause.** A replacement was thought to need to fence its predecessor in an outage too. It does not: it can do nothing with the database until it has a cluster, and it fences before that.

**Fix.** If the database names a cluster, an adapter takes it only once it has reached one to compare.

**Cost.** In an outage, the takeover comes after the cluster's return.

**Test.** `adapter_with_no_cluster_displaces_another`. `the_database_alone_stops_an_adapter_that_the_cluster_still_trusts` rested on the bug, and now calls `gavel.take_over` itself.

**Its regression.** A model attacking this fix found that an adapter whose token was refused then waited for ever, since the wait dropped the refusal. It exits with the reason again. Test: `adapter_with_a_refused_token_waits_for_ever`.
