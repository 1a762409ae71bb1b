# A Python spec that was made with a generator committed without its parts

**Found by** a model testing the clients.

**What happened.** `transact_many` was refused, and the program sent the same specs again. One committed with no parts, and another with no job.

**Cause.** `TransactionSpec` kept the iterables that it was given, and the first encoding used them up.

**Fix.** It makes tuples of them when it is made. The SDK's other types keep no iterable, and Go's and Rust's specs hold slices and vectors.

**Test.** `test_a_spec_that_was_made_with_generators_is_whole_each_time`.
