# A Rust shard that had been quarantined or replaced went on answering reads

A model testing the SDKs suspected this from reading.

**How it showed.** `Ledger::get` gave its old data after the refusal.

**Cause.** Nothing cleared `is_confirmed`. Go did.

**Fix.** Whatever stops the shard clears it. `inspect` still reads.

**Cost.** None.

**Test.** `a_shard_that_has_been_stopped_answers_no_reads`.
