# With `--completes` and `--wait saved`, a job succeeds although its transaction aborts

Found by a model testing the command line.

**How it shows.** A worker's program is `gavel txn submit --part stock=@- --completes ... --wait saved`. The shard votes no. The transaction is aborted, and the job has succeeded, so it is neither tried again nor listed. It takes no fault.

**Promise.** The command's help for `--completes`: "A running job that succeeds if and only if the transaction commits". [Guarantees](../../docs/guarantees.md#jobs-have-one-recorded-outcome): the effect of such a job happens exactly once if it succeeds.

**Cause.** The command takes the two flags together, and exits with 0 for a pending transaction (`verdict` in `crates/cli/src/client/txn.rs`). The worker's success is put off until the decision, and then stands on purpose (`crates/state/src/jobs/attempts.rs:297`).

**Control.** With `--wait decided`, the default, the job fails.

**Fix.** With `--completes`, the command waits for the decision at least. Refusing the pair would have failed the jobs of scripts that give it. The state is right to let a worker's own success stand, since a handler may see an abort and do something else.

**Cost.** Such a command takes as long as the votes.

**Test.** `job_succeeds_although_its_transaction_aborts`.
