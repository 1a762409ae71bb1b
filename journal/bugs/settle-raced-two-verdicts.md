# `settle --from` raced two verdicts for one key

A model testing the product suspected this.

**How it shows.** By reading: a file with `commit KEY` and `abort KEY` settles the key either way, for good, and reports one refusal.

**Cause.** Lines are sent together, and were not compared.

**Fix.** Such a file is refused before anything is sent.

**Test.** The one that settles thousands of doubts, in `crates/cli/tests/e2e/disaster.rs`.
