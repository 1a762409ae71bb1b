# A second `@-` gives an empty payload

Found in 0.2.0 by a model testing the client commands.

**How it shows.** `gavel txn submit --raw --job print=@- --job archive=@-` commits and exits with 0. The second job has no payload.

**Promise.** [The command](../../docs/cli.md#talking-to-a-cluster): `@-` stands for standard input, and with `--raw` a payload is sent untouched.

**Cause.** `read_file` (`crates/cli/src/client/payload.rs:40`) reads standard input afresh for each argument, and the first has used it up.

**Control.** The first job of the same transaction has the input.

**Test.** `second_payload_from_standard_input_is_empty`.
