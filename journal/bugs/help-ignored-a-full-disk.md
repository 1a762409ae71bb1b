# `gavel help` and `--version` exited with 0 when they could not write

A model checking the fix for other commands' output noticed it.

**How it showed.** `gavel --version >/dev/full` exited with 0.

**Cause.** Clap prints those itself, and drops the error.

**Fix.** The failure is judged as for any other output.

**Cost.** None.

**Test.** The one that writes to `/dev/full`, in `crates/cli/tests/e2e/scripting.rs`.
