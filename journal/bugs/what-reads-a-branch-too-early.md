# What reads a branch too early

**Found by** a tester. All three are open, and are known issues. The fixes were weighed, and none was built.

| how it showed | cause | what a fix would take |
| --- | --- | --- |
| A job from `gavel.enqueue` found the order, and not the stock | the relay sends any row that is visible, and the first branch commits before the others | `mark_branch` would hold the transaction's rows, and the adapter free them once `DoomBranch` says that the name is applied. Rows from deferred triggers come after the marker, a held row must also hold its concurrency key's later ones, and the adapter's role may not own the outbox. Refusing such rows would break what the outbox's guide promises |
| After `mysqldump` and a forced replay of the binary log, 1 to 7 committed transfers were missing, unnoticed | a branch that is prepared at the dump is in neither, and the checkpoints are replayed whole | a count of markers in each checkpoint would notice only within the 10 minutes for which they are kept. It needs a running digest that pruning carries on, and that survives a spell under an older adapter |
| Debezium reported 40 inserts for 20 payments | the loser of a race under one key is prepared, and so logged, before the cluster refuses it | taking the key before the prepare would cost a round of the log, and still leave every other rollback. The adapter cannot see who reads the log |

**Test.** `outbox_job_overtakes_a_branch` is marked. The other two have none.
