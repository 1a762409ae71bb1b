# One list of settings

**The problem.** A replica's settings should come from flags, the environment or a file. The flags already have the checks and the help, and more are added all the time.

| option | why not, or why |
| --- | --- |
| A second struct for the file | Every setting is listed twice, and the two drift. |
| A layering library | The checks that are in clap's parsers would have to be written again, and a merged value has no line. |
| The file's values as clap's defaults | A default does not count for `requires` or `conflicts_with`. |
| Turn the file's entries into flags | Chosen. A new flag gets its variable and its key with no further code. |

These were weighed, not built. The command line is parsed twice: leniently, to find the file and what overrules it, and then in earnest.

## The unit

The usual hardening would quietly harm a replica in three ways. `DynamicUser` implies `RemoveIPC`, which deletes the witness at each stop. `ProcSubset=pid` hides the boot ID
that the witness is tied to. And forbidding `@resources` takes away the priority of the consensus threads.

A witness in a preserved `RuntimeDirectory` would be tidier. But a replica that was once started by hand would then have two, and the one that fell behind would vouch for an old disk.

`systemd-analyze verify` accepts the unit, and `security` rates its exposure at 1.6 of 10 (systemd 252). It has since [been run under systemd](../runs/operations.md).
