# W7: the PostgreSQL shard called a new function with the old one's types

## How it showed

A function was made again with `float8` for `real`, and `timestamptz` for `date`. A running adapter went on committing, with truncated values.

## Cause

Each connection keeps a prepared statement whose text has the types. PostgreSQL planned it again with an implicit cast, so nothing failed.

## Fix

A function's types cannot change unless its id does. The statement now checks, each time and before the call, that the name still means that id and no other. If it fails and the id has changed, the function is looked up and run again, so no part is refused.

Naming the old signature in the statement would have been cheaper. It would miss a new result type, and `CREATE OR REPLACE` with other types, which adds an overload and invalidates no plan.

## Test

`a_function_that_is_replaced_is_called_with_its_new_types_and_no_part_is_refused` in `crates/cli/tests/e2e/postgres/calls.rs`. Without the fix, a truncated value is stored.

## Cost

One look-up in the server's catalog cache for each call, with no round trip; not measured. A procedure with the function's name now counts as an overload.

## Attack

The original script holds. Read for a replacement between the look-up, the check and the call, and for a schema that is swapped by renaming; nothing was found.
