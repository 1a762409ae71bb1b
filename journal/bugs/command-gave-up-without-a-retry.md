# A command gave up with no retry if its node went 1.5 to 3 s into a wait

Found in 0.2.0 by a model testing the command line.

**How it showed.** It exited with 7 at once, although two replicas served.

**Cause.** `retry_for` counted from the start of the call, and was renewed only after a try that had lasted twice as long.

**Fix.** The time that a gateway has held a try, before it is cut short, does not count, and up to a whole `retry_for` is given back. Merely lowering the factor would have left a try that lasts nearly `retry_for` with no time for another.

**Cost.** A command whose gateway takes its call and then loses the majority goes on trying for `--retry-for` from then.

**Test.** `command_gives_up_without_a_retry`. Only Rust has this setting.
