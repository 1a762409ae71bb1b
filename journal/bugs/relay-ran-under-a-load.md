# A relay started jobs before their rows were loaded

Found by a model testing the clients and connectors.

**How it showed.** A relay started while `pg_restore` was loading its database. The schema `gavel` comes before `public`, so a job ran, found no order, and succeeded.

**Cause.** Only the adapter looked for a load, and only for one by `pg_restore`.

**Fix.** A dump makes indexes after all its rows, so a missing index shows a load by any program, to a relay and to an adapter. `pg_restore -j` can make one sooner. So the outbox records its index's OID, and a step that finds another waits for every `pg_restore` to leave.
Waiting for `pg_restore` at every step would have let a load of unrelated tables stop a live outbox.

**Cost.** A relay's first start, and its upgrade, wait for any `pg_restore`.

**What is left.** A load of rows alone is not noticed. Nor is `psql` before it has made Gavel's tables: it has then done just what a person does who sets up a new database, and leaves `psql` open while starting the adapter.
Matching its last statement, or waiting for the catalogue to be quiet, would pass `adapter_spoils_a_load_through_psql`, but not a load by another role or one that pauses. Neither was built.

**Tests.** `relay_starts_jobs_before_their_rows_are_loaded`, and `an_adapter_waits_for_the_rest_of_a_dump_that_any_program_loads`.

A model attacking this fix found that a relay still exited if the load had yet to bring the row of `gavel.outbox_relay`. It now waits there too. Test: `relay_exits_under_a_load`.
