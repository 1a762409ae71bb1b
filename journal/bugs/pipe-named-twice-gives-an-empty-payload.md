# With `--raw`, a pipe that is named twice as `@FILE` gives an empty payload

Found by a model testing the command line.

**How it shows.** `echo hi | gavel txn submit --raw --job a=@/dev/stdin --job b=@/dev/stdin` commits, and the second job has no payload.

**Promise.** [The command line](../../docs/reference/cli.md#talking-to-a-cluster): a raw payload is sent untouched. This is [a fixed bug](standard-input-named-twice.md) in another form.

**Cause.** Only `@-` is read once and shared (`crates/cli/src/client/payload.rs:28`).

**Control.** With `@-`, both jobs have the payload.

**Fix.** Every source is read once. A pipe, a socket or a terminal is known by its inode, so `@-`, `@/dev/stdin` and `@/dev/fd/0` are one.

**Cost.** None.

**Test.** `second_payload_from_a_pipe_is_empty`.
