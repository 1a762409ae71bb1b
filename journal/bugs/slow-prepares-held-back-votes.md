# Slow prepares held back the votes before them

A model testing the SDKs suspected this from reading.

**How it showed.** Five prepares of 100 ms that came in one message were answered only together. A longer burst would miss its vote timeout as a whole.

**Cause.** Go and Rust shards saved and answered only after up to 256 messages.

**Fix.** They also do so after any delivery that ends 50 ms or more after the last save. The position is exact after each delivery, so that is safe within a message.

**Cost.** Up to 20 more syncs a second while steps are slow.

**Test.** `test_votes_do_not_wait_for_the_slow_prepares_behind_them`.
