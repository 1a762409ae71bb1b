# A slow filter hid `gavel: give up`

Found by a model testing the clients.

**How it showed.** A filter on a program's standard error held its last line for 2 s. The job was run again, although the program had given up.

**Cause.** Filters had their 11 s only after a success, and only for standard output.

**Fix.** After a failure, those on standard error have the same, unless the last line already asks for an ending.
The first version always waited, and a model reading it saw that a later line from the background could then hide one that had come in time.

**Cost.** A program that fails, and leaves what looks like a filter running, has its failure reported up to 10 s later. That [could cost it a timeout](an-exited-program-was-timed-out.md).

**Test.** `slow_filter_hides_give_up`.
