# A key that began with `-h` made a job succeed without its work

**Found by** a model testing the command line.

**What happened.** With the guide's `gavel txn submit --completes "$GAVEL_JOB_KEY"`, the job `-hK3x9_Qw` succeeded, with the help text as its result and the stock unchanged.
`gavel job submit -hV8mN1cD` exited with 0 and saved nothing. Other keys with a leading hyphen, one base64url key in 64, were refused.

**Cause.** The parser read the key as short flags, of which the first was help.

**Fix.** `crates/cli/src/arguments.rs` judges each word before the parser does, for every command, and rewrites values as `--option=VALUE` or `-- VALUE`.
`-h` beside other arguments of a command that takes a key exits with 2.
The first version did not know options' aliases, and broke `--tz`, which a test of schedules caught.

| rejected | why |
| --- | --- |
| clap's `allow_hyphen_values` on keys | by its source, a mistyped `--at-most-onse` becomes the key, and `-hh` is still help |
| the same on options | `--concurrency-key $UNSET --at-most-once` would swallow the flag |
| changing the guide to `--completes=...` | programs that follow the old guide would stay broken |

**What is left.** A key that reads as an option, such as `--all` or a lone `-h`, needs `--` before it, as with any command. `--completes` takes even those.

**Tests.** `a_key_may_begin_with_a_hyphen` and `a_word_that_may_be_a_key_or_an_option_is_refused`, in `crates/cli/tests/e2e/scripting.rs`.
