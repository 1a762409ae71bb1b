# The adapter ran a function that another role had planted

Found in 0.2.0 by a model testing the PostgreSQL shard and the outbox.

**How it showed.** A role that could only create objects in `public` defined `cardinality(text[])`. It ran as the adapter's role.

**Cause.** None of the adapter's SQL set `search_path`.

**Fix.** Each function sets it, as does the checkpoint's connection. Probes set it for their transaction only, since they may run before a pooler has been found out, and would change another program's session.
Runners keep the role's path, because the planner inlines the user's functions under it, so every name that they send is qualified.

**Cost.** Not timed.

**Test.** `the_adapter_runs_nothing_from_its_roles_search_path_and_leaves_that_to_the_functions` shadows every built-in function and operator that it can. It found one call that the first fix had missed.
