# The Rust SDK waited whenever the program's log did

Found in 0.2.0 by a model testing the SDKs.

**How it showed.** With `gavel_sdk=debug` going to a full pipe, a client that had lost its stream never made another.

**Cause.** It called the subscriber from its connection's loop, and from those of shards and workers.

**Fix.** One thread writes the SDK's lines, with the caller's subscriber and span. As in Go, a line is waited for until one takes 100 ms, so that a warning about lost data is not left behind at an exit. Beyond 1,024 unwritten lines, they are dropped and counted. Deleting the one line in the connection's loop would have left the same hang in shards.

**Cost.** One thread, from the first line on. A program that reads `tracing` through the `log` crate no longer gets the debug lines.

**Test.** `the_rust_sdk_carries_on_while_the_programs_log_waits`.
