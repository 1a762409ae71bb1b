# Broken chains of backups passed until the restore

**Found by** a model testing the operator's tools.

**How it showed.** `--since` continued a file that was cut in half, and took an increment from a replica that was behind its base. `verify` passed increments without their whole backup. `restore` refused all three.
`chain_of_backups_is_restored` had once failed on the last, and had been changed to accept it.

**Cause.** Each command had its own share of the checks.

**Fix.** `verify` and `restore` call one function, which now also checks that the chain holds every page that its last backup needs. `--since` reads all of its base, and checks the link as they would before the file gets its name.
`restore` also refuses a pipe before it creates anything, since it reads each file twice. It used to call such a backup bad.

**Cost.** `--since` reads its base in full. It is given no earlier file, so only `verify` can vouch for a whole chain.

**Tests.** `a_backup_since_another_holds_only_what_is_new_and_only_the_whole_chain_restores`, `a_replica_that_is_behind_a_backup_cannot_continue_it`, and `chain_of_backups_is_restored`, which demands the refusal again.
