# The key `-help` prints the help, and exits with 0

Found at f0f12b34 by a model testing the fixes to the SDKs and the command line.

**How it shows.** `gavel job submit -help --payload 1` prints the help, exits with 0, and saves nothing. 0.2.0 does so for every key that begins with `-h`.

**Promise.** [The command line's page](../../docs/reference/cli.md): only `-h`, or two hyphens and a lower-case name, is taken for an option, and 0 means done.

**Cause.** `resembles_option` (`crates/cli/src/arguments.rs:90`) takes it for `--help` with a hyphen missing, and passes it on for clap to refuse. Clap reads its `-h` first.

**Fix.** A word that begins with `-h` is never taken for an option with a hyphen missing, so `-help` is a key, as the page says.

**Control.** The key `-hold` is saved.

**Test.** `key_spelled_help_is_not_saved`.
