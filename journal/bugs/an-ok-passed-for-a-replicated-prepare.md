# An OK passed for a replicated prepare

**Found by** a tester, in two ways. With a synchronous standby cut off, a watchdog cancelled a hanging `PREPARE TRANSACTION`. And a MySQL source whose replica had stopped was shut down under 20 waiting `XA PREPARE`s.
Every call answered `committed`, and the promoted standby had none of the branches.

**Cause.** Both servers answer OK when the wait for a standby is given up, and all three SDKs took the OK for proof.

**Fix.** The SDK asks for proof after the prepare. [The decision](../decisions/proving-a-prepare.md) has the options and the cost.

- On PostgreSQL, `gavel.await_standbys()` waits until enough synchronous standbys have flushed the server's present position.
- On MySQL, `gavel_prove_branch` fails unless a source that was waiting is still waiting for its replicas. The adapter makes the same check after each checkpoint.

The report also suspected the PostgreSQL adapter's and the relay's own waits. They were sound: each drops its connection at the server's warning.

**Tests.** In `sdk/conformance/test_branches_durability.py`, for each language: `test_a_prepare_whose_wait_for_the_standby_is_cancelled_is_not_submitted` and `test_a_prepare_that_mysql_gives_up_replicating_is_made_again`.
