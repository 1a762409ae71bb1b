# A row with an expired key waited for ever, with no error

Found in 0.2.0 by a model trying faults known from similar systems.

**How it showed.** After a Knex migration, `gavel.enqueue` took a bare UUIDv7. The row was sent again and again, and held up its concurrency key.

**Cause.** Knex turned each `?` of a pattern into a parameter. The relay took `key_expired` for a restore, and recorded nothing.

**Fix.** The schema has no question mark or backslash, and the upgrade replaces the function. If the lineage is unchanged, such a row is `refused`, or `in_doubt` if an earlier send may have made its job.
A send whose outcome is unknown now records its error too.

**Cost.** None.

**Test.** `the_schema_has_nothing_that_a_migration_tool_takes_for_a_parameter_or_an_escape` and `an_outbox_that_knex_installed_for_0_2_0_is_repaired_and_its_expired_keys_hold_up_no_row`.
