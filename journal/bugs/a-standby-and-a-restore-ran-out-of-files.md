# A standby and a restore ran out of files

**Found by** a tester of the operator's tools.

**How it showed.** After a reader had held its copy for 600 increments, a standby failed with "Too many open files", even after a restart. A restore needed one file for each million keys.

**Cause.** Each run of the index keeps a file open, and merging came after all indexing. That order is right only where look-ups wait.

**Fix.** Both merge before they index more. The standby also raises its soft limit, to open a directory that 0.4.0 has left so.

**Test.** `indexing_offline_keeps_few_runs_open`.

**Cost.** None is known: the same merges are done, in another order.
