# One bad value failed a whole Python batch

Found in 0.2.0 by a model testing the clients.

**How it showed.** A NaN in one payload, a negative `max_attempts`, an infinite `delay` or a key with a lone surrogate raised an exception for the whole batch, of which nothing was sent. The guides promise that a batch's calls are independent, and in Go a key that is not UTF-8 fails alone.

**Cause.** Only the SDK's own errors were taken as a call's result. A sentence that admitted this had been added to the guide, which mended nothing.

**Fix.** Such a value is that call's `Invalid`. A `TypeError` still ends the batch before anything is sent: it is a mistake in the program, which Go's and Rust's compilers would refuse.

**Cost.** 0.2.0's docstring named `ValueError`, so a program that catches it must catch `BatchError`.

**Tests.** `test_a_value_that_cannot_be_encoded_fails_alone_in_a_batch`, and its neighbour for `TypeError`.
