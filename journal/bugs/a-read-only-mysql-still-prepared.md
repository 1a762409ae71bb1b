# A read-only MySQL still prepared, and a planned switchover tore a transaction

**Found by** a tester. The source was made `super_read_only`, and its replica applied every GTID and was promoted. An application that had paused after its marker then prepared and committed on the old source, and was told `committed`.

**Cause.** MySQL checks `read_only` at each write and at an ordinary commit, but not at `XA PREPARE` or `XA COMMIT`.

**Fix.** `gavel_prove_branch`, which follows the prepare, fails with the server's usual error 1290 if the server is read-only. If it is not, the prepare came before the freeze, and the successor has it.
The rollback that follows is still written on the old source, which leaves it a GTID that its successor lacks.

**Cost.** One more request for every branch on MySQL, with or without a replica.

**Test.** `test_a_prepare_on_a_mysql_that_has_become_read_only_is_not_submitted`, in each language.
