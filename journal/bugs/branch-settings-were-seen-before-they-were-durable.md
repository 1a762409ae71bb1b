# The branches' settings were seen before they were durable

**Found by** CI, once: `test_a_server_that_cannot_prepare_is_refused` waited for the adapter's row in `gavel.branch_settings`, killed the adapter, and crashed the server. The cause is from reading.

**Cause.** The row was written with `synchronous_commit = off`, like the rest of that connection's writes, and the crash came before the next checkpoint.

**Fix.** In the product, since the guide tells people to wait for that row, and a lost `is_open = false` would let branches in again. The write now waits for the disk. That costs one sync at each takeover.

The other tests that crash a database were read for the same race. Each waits for a vote, an answer or a write of its own, all of which are synchronous.

**Test.** `test_an_adapter_publishes_its_settings_durably` has the row record the setting that it was written under.
