# `settle --from` said that nothing was done, after verdicts that cannot be undone

**Found by** a tester, who restarted the leader while 10,000 doubts were being settled. The command exited with 6, which promises that nothing was done, after 128 to 291 verdicts.

**Cause.** It returned the first refusal of any batch as the whole command's.

**Fix.** Once any verdict has been given, or may have been, a failure is `outcome_unknown`, and says how many were settled. The command is safe to run again. It still stays with one replica.

**Test:** `thousands_of_doubts_are_listed_and_settled_in_bulk`.
