# The outbox failed on a schema dump, on pasted names and in one driver

Found in 0.2.0 by a model trying faults known from similar systems.

**How it showed.** After `pg_dump --schema-only` or `TRUNCATE`, the relay exited, blaming another version. A queue that ended in U+00A0 committed, and was then refused. The guide's cast gave postgres.js's workers a string.

**Cause.** The format was a row of data; the function knew only ASCII; and that driver encodes a `jsonb` parameter itself.

**Fix.** The relay puts the row back, and checks every relayed row. The function looks at the names' UTF-8, so it works in any encoding. The guide casts through `text`.

**Cost.** Not timed.

**Test.** `an_outbox_without_its_row_of_state_is_relayed` and `a_mistake_fails_the_callers_own_transaction`. The cast was tried with postgres.js, and has no test here.
