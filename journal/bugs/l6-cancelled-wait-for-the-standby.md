# L6: the PostgreSQL shard answered for work that its standby lacked

## How it showed

The synchronous standby was down, and the waiting statements got `pg_cancel_backend`. Their transactions were answered `applied`, and were missing once the standby was promoted.

## Cause

PostgreSQL has committed locally by then, so it reports success, with a warning. The adapter dropped all notices.

## Fix

A notice from `SyncRepWaitForLSN` drops the connection before the success behind it is read. That ends the tenure. The next begins with a synchronous takeover, which waits until the standby has everything before it.
The session sets `client_min_messages`, so that no setting hides the warning. It is known by its routine, which is not translated; other warnings, such as that of wraparound, come with every commit.

## Test

`a_cancelled_wait_for_the_standby_answers_nothing` in `crates/cli/tests/e2e/postgres/durability.rs`. Without the fix, the transaction commits.

## Cost

Cancelling no longer unblocks a shard whose standby is down. Change `synchronous_standby_names` for that.

## Attack

The original script holds. By reading, every vote and acknowledgement follows a checkpoint, and every checkpoint writes, so none can skip the wait.

That script once gave up on `gavel dev` after 30 s, before it had started PostgreSQL, and its log was not kept. 920 starts in the same way on a loaded machine all worked, the slowest in 1.1 s.
The script does not reserve its ports, and others were running, so a clash is the likely cause; that is not proved. The project's tests do reserve theirs.
